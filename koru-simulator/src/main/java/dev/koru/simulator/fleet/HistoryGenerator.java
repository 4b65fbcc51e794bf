package dev.koru.simulator.fleet;

import static dev.koru.simulator.fleet.Sampling.SECONDS_PER_DAY;

import dev.koru.api.report.HistoryRow;
import dev.koru.simulator.fleet.FleetLayout.Site;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** Simulates the period before the rollout, with all of the scenario's random nuisance and a new drift each day. */
public final class HistoryGenerator {
    private static final int SUM_INTERVAL_SECONDS = 600;
    /** Small enough for the state of a group to fit in a core's cache. */
    private static final int SITES_PER_GROUP = 4;

    private HistoryGenerator() {}

    /** Returns the rows of the history import, ordered by day from {@code startTime}, then by cohort index. */
    public static List<HistoryRow> generateRows(FleetModel model, Instant startTime) {
        List<List<Site>> groups = partitionSites(model.getLayout());
        return IntStream.range(0, countDays(model) * groups.size())
                .parallel()
                .mapToObj(index -> {
                    int day = index / groups.size();
                    List<Site> sites = groups.get(index % groups.size());
                    IncidentCounter counter = new IncidentCounter(model.getLayout());
                    replayDay(model, sites, day, counter);
                    return counter.createRows(sites, startTime.plus(Duration.ofDays(day)), getDaySeconds(model, day));
                })
                .flatMap(List::stream)
                .toList();
    }

    /** Divides the sites into groups that can be replayed in parallel. */
    public static List<List<Site>> partitionSites(FleetLayout layout) {
        List<Site> sites = layout.getSites();
        return IntStream.iterate(0, start -> start < sites.size(), start -> start + SITES_PER_GROUP)
                .mapToObj(start -> sites.subList(start, Math.min(sites.size(), start + SITES_PER_GROUP)))
                .toList();
    }

    /** Sends the whole history of {@code sites} to {@code sink}, starting at time 0. */
    public static void replayHistory(FleetModel model, List<Site> sites, HealthSink sink) {
        for (int day = 0; day < countDays(model); day++) {
            replayDay(model, sites, day, sink);
        }
    }

    private static void replayDay(FleetModel model, List<Site> sites, int day, HealthSink sink) {
        ReportFeed feed = new ReportFeed(
                model.deriveHistoryDay(day), sites, Duration.ofDays(day).toMillis(), SUM_INTERVAL_SECONDS, sink);
        feed.startHistory(StageScript.createForHistory(model), (double) day * SECONDS_PER_DAY);
        for (long second = getDaySeconds(model, day); second > 0; second--) {
            feed.advanceOneSecond();
        }
    }

    private static int countDays(FleetModel model) {
        return (int) ((model.getHistorySeconds() + SECONDS_PER_DAY - 1) / SECONDS_PER_DAY);
    }

    private static long getDaySeconds(FleetModel model, int day) {
        return Math.min(SECONDS_PER_DAY, model.getHistorySeconds() - (long) day * SECONDS_PER_DAY);
    }
}
