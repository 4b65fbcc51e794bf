package dev.koru.api.endpoint;

import java.util.List;

/**
 * A list as a JSON object, so that fields can be added later.
 *
 * @param items the list
 */
public record ItemList<T>(List<T> items) {}
