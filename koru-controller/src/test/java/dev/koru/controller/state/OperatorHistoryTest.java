package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.DecisionRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The properties {@code koru.historyCount} and {@code koru.firstSeed} select a longer run or one seed. */
class OperatorHistoryTest {
    private static final int OPERATION_COUNT = 200;

    @Test
    void stateMachineFollowsTheManualInRandomHistories() {
        long firstSeed = Long.getLong("koru.firstSeed", 0);
        Set<DecisionRecord.Kind> kinds = LongStream.range(firstSeed, firstSeed + Long.getLong("koru.historyCount", 300))
                .parallel()
                .mapToObj(OperatorHistoryTest::runHistory)
                .flatMap(List::stream)
                .map(DecisionRecord::getKind)
                .collect(Collectors.toSet());

        assertThat(kinds)
                .contains(
                        DecisionRecord.Kind.PROMOTE,
                        DecisionRecord.Kind.COHORT_ROLLBACK,
                        DecisionRecord.Kind.RECALL,
                        DecisionRecord.Kind.EXCLUDE,
                        DecisionRecord.Kind.PAGE,
                        DecisionRecord.Kind.WATCH_END);
    }

    private static List<DecisionRecord> runHistory(long seed) {
        try {
            OperatorHistory history = new OperatorHistory(seed);
            for (int index = 0; index < OPERATION_COUNT; index++) {
                history.applyRandomOperation();
            }
            return history.listDecisions();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + ": " + e, e);
        }
    }
}
