package dev.koru.benchmark.peers;

import dev.koru.simulator.scenario.Disturbance.Scope;
import java.util.List;

/** How a peer rule groups the canary cohorts. The rule is applied to each group and metric, and any can alarm. */
enum Pooling {
    FLEET(1),
    /** Each hardware revision and each task. */
    CLASS(5),
    SITE(30),
    COHORT(60);

    private final int resolutionSeconds;

    Pooling(int resolutionSeconds) {
        this.resolutionSeconds = resolutionSeconds;
    }

    int getResolutionSeconds() {
        return resolutionSeconds;
    }

    List<Scope> listScopes() {
        return this == CLASS ? List.of(Scope.HARDWARE_REVISION, Scope.TASK) : List.of(Scope.valueOf(name()));
    }
}
