package dev.koru.gate.detector.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Planner;
import dev.koru.gate.proto.GateSpec;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteRatesTest {
    @Test
    void sumsTheCohortsThatShareASiteAndAPooledScope() {
        Layout layout = new Layout(Planner.createPlan(
                GateSpec.getDefaultInstance(),
                IntStream.range(0, 60)
                        .mapToObj(id -> new GateCohort(id, id / 12, "rev-" + id % 3, "task-" + id % 4, 10))
                        .toList(),
                FleetHistory.EMPTY,
                0));
        SiteRates rates = new SiteRates(layout);

        layout.streamCohorts().forEach(cohort -> rates.addRate(cohort, 1, cohort));

        for (int cohort = 0; cohort < layout.getCohortCount(); cohort++) {
            for (int position = Layout.FIRST_POOLED_POSITION; position < layout.getScopes(cohort).length; position++) {
                int scope = layout.getScopes(cohort)[position];
                int expectedRate = Arrays.stream(layout.getMembers(layout.getSite(cohort)))
                        .filter(member -> layout.isMember(member, scope))
                        .sum();
                assertThat(rates.getRate(cohort, position, 1)).isEqualTo(expectedRate);
                assertThat(rates.getRate(cohort, position, 0)).isZero();
            }
        }
    }
}
