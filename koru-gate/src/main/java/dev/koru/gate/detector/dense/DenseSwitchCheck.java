package dev.koru.gate.detector.dense;

import dev.koru.gate.design.Layout;
import dev.koru.gate.state.Assignments.Arm;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Raises an anomaly when one dense metric of a site or cohort is grossly worse a quarter of an hour after a wide stage gave it
 * the candidate. Local demand changes that much several times a day, but seldom at that moment.
 */
final class DenseSwitchCheck {
    private static final long DELAY_MILLIS = 900_000;

    /** Bounds the switches that a change in the demand of a whole class causes. */
    private static final int COHORTS_PER_ALARM = 100;

    private final Consumer<Finding> reporter;
    private final Layout layout;
    private final int metric;
    private final MetricDefinition definition;
    private final DenseSnapshot snapshot;
    private final Arm[] previousArms;

    /** {@code previousArms} has the model of each cohort before the stage. */
    DenseSwitchCheck(RolloutContext context, Consumer<Finding> reporter, int metric, Arm[] previousArms) {
        this.reporter = reporter;
        this.metric = metric;
        this.previousArms = previousArms;
        layout = context.layout;
        definition = layout.getMetric(metric);
        snapshot = new DenseSnapshot(context, metric);
    }

    /** Returns whether the check was due. {@code arms} has the model of each cohort now. */
    boolean runIfDue(Arm[] arms) {
        if (snapshot.getAgeMillis() < DELAY_MILLIS) {
            return false;
        }
        Map<Integer, DenseChange> sites = DenseChange.sumSites(layout, layout.streamCohorts(), snapshot::computeChange);
        DenseChange fleet = sites.values().stream().reduce(DenseChange.NONE, DenseChange::add);
        List<Finding> anomalies = new ArrayList<>();
        sites.forEach((site, siteChange) -> {
            int[] switchedCohorts = Arrays.stream(layout.getMembers(site))
                    .filter(cohort -> previousArms[cohort] != Arm.CANDIDATE && arms[cohort] == Arm.CANDIDATE)
                    .toArray();
            DenseChange controls = sumCohorts(Arrays.stream(layout.getMembers(site))
                    .filter(cohort -> arms[cohort] == Arm.OLD)
                    .toArray());
            if (switchedCohorts.length > 1
                    && addIfGross(
                            site,
                            sumCohorts(switchedCohorts),
                            controls.expected() > 0 ? controls : fleet.subtract(siteChange),
                            anomalies)) {
                return;
            }
            for (int cohort : switchedCohorts) {
                DenseChange change = snapshot.computeChange(cohort);
                addIfGross(
                        cohort,
                        change,
                        (siteChange.expected() > change.expected() ? siteChange : fleet).subtract(change),
                        anomalies);
            }
        });
        anomalies.stream()
                .sorted(Comparator.comparingDouble(anomaly -> -computeSeverity(anomaly.getRatio())))
                .limit(2 + layout.getCohortCount() / COHORTS_PER_ALARM)
                .forEach(reporter);
        return true;
    }

    /** Adds an anomaly of {@code scope} if its change is gross, also beyond that of {@code neighbors}, and returns whether it did. */
    private boolean addIfGross(int scope, DenseChange change, DenseChange neighbors, List<Finding> anomalies) {
        double ratio = change.getRatio() / (computeSeverity(neighbors.getRatio()) > 0 ? neighbors.getRatio() : 1);
        return change.isBeyondCountingNoise()
                && computeSeverity(ratio) > DenseChange.GROSS_SEVERITY
                && anomalies.add(Finding.ofAnomaly(scope, metric, ratio, 1));
    }

    private DenseChange sumCohorts(int[] cohorts) {
        return Arrays.stream(cohorts).mapToObj(snapshot::computeChange).reduce(DenseChange.NONE, DenseChange::add);
    }

    private double computeSeverity(double ratio) {
        return DenseChange.computeSeverity(definition, ratio);
    }
}
