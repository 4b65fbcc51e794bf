package dev.koru.api.fleet;

/**
 * The parameters of an inventory upload.
 *
 * @param replace see {@link InventoryImport#replace}
 * @param confirm see {@link InventoryImport#confirm}
 */
public record ImportOptions(boolean replace, boolean confirm) {}
