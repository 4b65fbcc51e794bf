package dev.koru.simulator.evaluation;

import dev.koru.controller.gate.GateConversions;
import dev.koru.count.EventCounter;
import dev.koru.count.FleetCounts;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.history.HistoryRow;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HistoryGenerator;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Builds the history that the planner would find on a cluster. */
final class Histories {
    private Histories() {}

    static FleetHistory createHistory(FleetModel model) {
        return switch (model.getScenario().evaluation().historySource()) {
            case MONITORED ->
                FleetHistory.merge(HistoryGenerator.partitionSites(model.getLayout()).parallelStream()
                        .map(sites -> monitorSites(model, sites))
                        .toList());
            case IMPORTED -> importRows(model);
        };
    }

    private static FleetHistory monitorSites(FleetModel model, List<Site> sites) {
        EventCounter counter = new EventCounter(new FleetCounts());
        counter.configure(GateInputs.describeCohorts(sites));
        HistoryGenerator.replayHistory(model, sites, new CounterSink(counter, model.getMetrics()));
        return counter.captureHistory().get();
    }

    private static FleetHistory importRows(FleetModel model) {
        List<HistoryRow> rows = new ArrayList<>();
        for (var row : HistoryGenerator.generateRows(model, Instant.EPOCH)) {
            rows.add(GateConversions.toGateRow(
                    row, rows.size() % model.getLayout().getCohorts().size()));
        }
        return FleetHistory.fromRows(rows);
    }
}
