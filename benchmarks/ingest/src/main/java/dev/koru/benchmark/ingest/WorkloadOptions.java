package dev.koru.benchmark.ingest;

import picocli.CommandLine.Option;

/** The options that shape a {@link Workload}. */
final class WorkloadOptions {
    @Option(names = "--robots", description = "The number of robots.")
    int robotCount = 42_000;

    @Option(
            names = "--reports-per-second",
            description = "The offered rate of distinct reports. Each frame has at least one.")
    int reportsPerSecond = 420_000;

    @Option(names = "--partitions", description = "The number of partitions, each with three replicas.")
    int partitionCount = 1;

    @Option(names = "--gateways", description = "The number of gateways. Each sends its own batches.")
    int gatewayCount = 3;

    @Option(names = "--cohorts-per-site", description = "The number of cohorts at each of the 310 sites.")
    int cohortsPerSite = 8;

    @Option(names = "--frame-seconds", description = "The time between a robot's frames.")
    int frameSeconds = 1;

    @Option(names = "--reports-per-takeover", description = "The mean number of reports per takeover.")
    int reportsPerTakeover = 20;

    @Option(
            names = "--switch-seconds",
            description = "If positive, all robots switch models this often, and each sends three statuses for that.")
    int switchSeconds;

    @Option(names = "--named-metrics", description = "Add eight named metrics to each report.")
    boolean hasNamedMetrics;
}
