package dev.koru.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.AssignmentChange;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AssignmentChangesTest {
    @Test
    void reproducesRandomAssignments() {
        Random random = new Random(1);
        Assignments earlier = Assignments.getDefaultInstance();
        for (int step = 0; step < 500; step++) {
            int stateCount = random.nextInt(1, 6);
            Assignments.Builder later = Assignments.newBuilder();
            random.longs(stateCount, 0, 8)
                    .forEach(rolloutId -> later.addStatesBuilder().setRolloutId(rolloutId));
            random.ints(step / 10, 0, stateCount).forEach(later::addCohortStateIndexes);

            checkRoundTrip(earlier, later.build());
            earlier = later.build();
        }
    }

    @Test
    void changeOfOneCohortIsSmallAlthoughEveryIndexShifts() {
        DesiredState control =
                DesiredState.newBuilder().addRevokedDigests("a".repeat(64)).build();
        Assignments earlier = Assignments.newBuilder()
                .addStates(control)
                .addAllCohortStateIndexes(Collections.nCopies(60_000, 0))
                .build();
        Assignments later = Assignments.newBuilder()
                .addStates(DesiredState.newBuilder().setRolloutId(7))
                .addStates(control)
                .addAllCohortStateIndexes(Collections.nCopies(60_000, 1))
                .setCohortStateIndexes(0, 0)
                .build();

        assertThat(checkRoundTrip(earlier, later).getSerializedSize()).isLessThan(32);
    }

    private static AssignmentChange checkRoundTrip(Assignments earlier, Assignments later) {
        AssignmentChange change = AssignmentChanges.computeChange(earlier, later);
        assertThat(AssignmentChanges.applyChange(earlier, change)).isEqualTo(later);
        return change;
    }
}
