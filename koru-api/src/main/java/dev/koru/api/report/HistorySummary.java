package dev.koru.api.report;

/**
 * The size of a history import.
 *
 * @param rowCount rows of the file
 * @param ignoredRowCount those of the rows that are more than a week older than the newest
 */
public record HistorySummary(int rowCount, int cohortCount, int ignoredRowCount) {}
