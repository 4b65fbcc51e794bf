package dev.koru.count;

import java.util.List;

/**
 * One cohort of a partition.
 *
 * @param knownGoodModelId the model whose counts become history; {@link #ANY_MODEL} if the cohort has none
 */
public record CountedCohort(int id, long knownGoodModelId, List<Integer> robotIds) {
    public static final long ANY_MODEL = 0;
}
