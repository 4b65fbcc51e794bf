package dev.koru.benchmark.peers;

/** How a peer rule groups the canary cohorts. The rule is applied to each group, and any group can alarm. */
enum Pooling {
    FLEET(1),
    /** Each hardware revision and each task. */
    CLASS(5),
    COHORT(30);

    private final int resolutionSeconds;

    Pooling(int resolutionSeconds) {
        this.resolutionSeconds = resolutionSeconds;
    }

    int getResolutionSeconds() {
        return resolutionSeconds;
    }
}
