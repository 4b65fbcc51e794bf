package dev.koru.controller.state;

import dev.koru.api.fleet.ModelChange;
import dev.koru.protocol.wire.FleetTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums the robots whose model would change, by their present and their future model. */
public final class ModelChanges {
    private final FleetTable table;
    private final Map<List<String>, ModelChange> changes = new LinkedHashMap<>();

    public ModelChanges(FleetTable table) {
        this.table = table;
    }

    /** Ignores equal models. An empty name means no model. */
    public void addRobots(String fromModel, String toModel, int cohortId, int robotCount) {
        if (!fromModel.equals(toModel)) {
            changes.compute(
                    List.of(fromModel, toModel),
                    (key, sum) -> new ModelChange(
                            fromModel.isEmpty() ? null : fromModel,
                            toModel.isEmpty() ? null : toModel,
                            robotCount + (sum == null ? 0 : sum.robotCount()),
                            sum == null ? Cohorts.formatName(table, cohortId) : sum.exampleCohort()));
        }
    }

    public List<ModelChange> listChanges() {
        return List.copyOf(changes.values());
    }

    public List<String> describeChanges() {
        return changes.values().stream().map(ModelChange::describeChange).toList();
    }
}
