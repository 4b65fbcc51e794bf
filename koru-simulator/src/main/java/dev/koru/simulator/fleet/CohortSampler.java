package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.scenario.CustomMetric;
import dev.koru.simulator.scenario.MetricTable;
import java.util.HashMap;
import java.util.Map;

/** Draws the sums of the dense metrics per cohort instead of per robot and second. Not thread-safe. */
final class CohortSampler {
    /** The gate limits a measured value to this multiple of its cohort's median. */
    private static final double CLIP_RATIO = 4;
    /** The share of a site's lost completions that its unaffected cohorts take over. */
    private static final double TAKEN_OVER_SHARE = 0.5;

    private static final double MAX_TAKEN_OVER_GAIN = 0.25;

    private final FleetLayout layout;
    private final MetricTable metrics;
    private final SiteGroup sites;
    private final SecondScheduler clock;
    private final HealthSink sink;
    private final Integrals reportedSeconds;
    private final Integrals workingSeconds;
    /** By metric and cohort, the events since the last sums. A failure is an attempt too. */
    private final int[][] eventCounts;
    /** By metric, the working seconds weighted by the scripted factor minus 1. */
    private final Integrals[] excessSeconds;
    /** By robot and metric, the weights that {@code excessSeconds} has now. Only disturbed robots have an entry. */
    private final Map<Integer, double[]> excessWeights = new HashMap<>();

    /** By cohort, the integral since the last reset of a rate that changes in steps. */
    private final class Integrals {
        final double[] rates = new double[layout.getCohorts().size()];
        final double[] offsets = new double[rates.length];

        void changeRate(int cohort, double change) {
            rates[cohort] += change;
            offsets[cohort] -= change * clock.getNowSeconds();
        }

        double getIntegral(int cohort) {
            return offsets[cohort] + rates[cohort] * clock.getNowSeconds();
        }

        void resetIntegral(int cohort) {
            offsets[cohort] = -rates[cohort] * clock.getNowSeconds();
        }
    }

    CohortSampler(FleetModel model, SiteGroup sites, SecondScheduler clock, HealthSink sink) {
        this.layout = model.getLayout();
        this.metrics = model.getMetrics();
        this.sites = sites;
        this.clock = clock;
        this.sink = sink;
        eventCounts = new int[metrics.getEventMetricCount()][layout.getCohorts().size()];
        reportedSeconds = new Integrals();
        workingSeconds = new Integrals();
        excessSeconds = new Integrals[metrics.getCount()];
        for (int metric = 0; metric < excessSeconds.length; metric++) {
            excessSeconds[metric] = new Integrals();
        }
    }

    /** Each change is -1, 0 or 1. {@code working} is the new state, and implies that the robot reports. */
    void changeRobot(int robot, int reportingChange, int workingChange, boolean working) {
        int cohort = layout.getCohortIndex(robot);
        reportedSeconds.changeRate(cohort, reportingChange);
        workingSeconds.changeRate(cohort, workingChange);
        if (!excessWeights.isEmpty() && excessWeights.containsKey(robot)) {
            refreshFactors(robot, working);
        }
    }

    void countEvent(int robot, int metric) {
        if (metrics.getKind(metric) == CustomMetric.Kind.FAILURES) {
            eventCounts[metric][layout.getCohortIndex(robot)]++;
        }
    }

    void refreshFactors(int robot, boolean working) {
        SiteSimulation site = sites.getSimulation(layout.getCohortOfRobot(robot).siteIndex());
        double[] weights = excessWeights.computeIfAbsent(robot, index -> new double[metrics.getCount()]);
        for (int metric = metrics.getEventMetricCount(); metric < weights.length; metric++) {
            double weight = working ? site.getFactor(robot, metric) - 1 : 0;
            excessSeconds[metric].changeRate(layout.getCohortIndex(robot), weight - weights[metric]);
            weights[metric] = weight;
        }
    }

    /** Sends the sums of a site's cohorts since the previous call. */
    void sendSums(Site site) {
        DenseMetrics dense = sites.getSimulation(site.index()).getDenseMetrics(clock.getNowSeconds() - 1);
        int firstCohort = site.cohorts().get(0).index();
        int endCohort = firstCohort + site.cohorts().size();
        for (int metric = 0; metric < excessSeconds.length; metric++) {
            CustomMetric.Kind kind = metrics.getKind(metric);
            if (kind != CustomMetric.Kind.INCIDENTS && metric != MetricTable.PICK_FAILURE) {
                double gain = kind == CustomMetric.Kind.COMPLETIONS && !excessWeights.isEmpty()
                        ? computeTakenOverGain(dense, firstCohort, endCohort, metric)
                        : 0;
                for (int cohort = firstCohort; cohort < endCohort; cohort++) {
                    sendCohortSums(dense, cohort, metric, kind, gain);
                }
            }
        }
        for (int cohort = firstCohort; cohort < endCohort; cohort++) {
            if (reportedSeconds.getIntegral(cohort) > 0) {
                sink.addWorkingShare(cohort, workingSeconds.getIntegral(cohort), reportedSeconds.getIntegral(cohort));
                workingSeconds.resetIntegral(cohort);
                reportedSeconds.resetIntegral(cohort);
            }
        }
    }

    private void sendCohortSums(DenseMetrics dense, int cohort, int metric, CustomMetric.Kind kind, double gain) {
        double seconds = workingSeconds.getIntegral(cohort);
        double rate = dense.getRate(cohort, metric);
        if (seconds == 0 || rate == 0) {
            return;
        }
        if (kind == CustomMetric.Kind.FAILURES) {
            sendAttempts(cohort, metric, rate * seconds);
            return;
        }
        double factor = 1 + (isAffected(cohort, metric) ? excessSeconds[metric].getIntegral(cohort) / seconds : gain);
        excessSeconds[metric].resetIntegral(cohort);
        int count = dense.drawCount(cohort, metric, seconds, factor);
        if (kind == CustomMetric.Kind.COMPLETIONS) {
            sink.addSums(cohort, metric, count, seconds);
            if (metric == metrics.getThroughputIndex()) {
                sendAttempts(cohort, MetricTable.PICK_FAILURE, count);
            }
        } else if (count > 0) {
            // The gate gives all values of one robot-second together a weight of 1.
            int sampleCount = (int) Math.min(count, seconds);
            double sum = kind == CustomMetric.Kind.MEAN
                    ? dense.drawClippedSum(cohort, metric, sampleCount, factor, CLIP_RATIO)
                    : dense.drawCountBeyondLimit(cohort, metric, sampleCount, factor);
            sink.addSums(cohort, metric, sum, sampleCount);
        }
    }

    private void sendAttempts(int cohort, int metric, double successCount) {
        sink.addSums(cohort, metric, 0, successCount + eventCounts[metric][cohort]);
        eventCounts[metric][cohort] = 0;
    }

    private boolean isAffected(int cohort, int metric) {
        return !excessWeights.isEmpty() && Math.abs(excessSeconds[metric].getIntegral(cohort)) > 1e-6;
    }

    /** Cohorts whose task has no such completions neither lose nor gain any. */
    private double computeTakenOverGain(DenseMetrics dense, int firstCohort, int endCohort, int metric) {
        double lostSeconds = 0;
        double unaffectedSeconds = 0;
        for (int cohort = firstCohort; cohort < endCohort; cohort++) {
            if (dense.getRate(cohort, metric) > 0) {
                lostSeconds -= excessSeconds[metric].getIntegral(cohort);
                unaffectedSeconds += isAffected(cohort, metric) ? 0 : workingSeconds.getIntegral(cohort);
            }
        }
        return Math.max(
                0, Math.min(MAX_TAKEN_OVER_GAIN, TAKEN_OVER_SHARE * lostSeconds / Math.max(1, unaffectedSeconds)));
    }
}
