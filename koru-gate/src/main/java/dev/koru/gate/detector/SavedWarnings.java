package dev.koru.gate.detector;

import dev.koru.count.history.FleetHistory;
import dev.koru.gate.detector.canary.CohortRule;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.proto.WarningsRecord;
import dev.koru.gate.proto.WarningsRecord.Kind;
import dev.koru.gate.proto.WarningsRecord.Warning;
import dev.koru.gate.state.RolloutContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps the warnings of the {@link CohortRule} and the {@link FloodRule} until new work of their canaries has refuted them.
 * A restart erases the evidence of both rules, and a break or an outage that of a flood.
 */
public final class SavedWarnings {
    private static final String KEY = "warnings";
    private static final long CHECK_INTERVAL_MILLIS = 1000;

    /** A longer interval between two checks is an outage, in which the canaries may not have worked. */
    private static final long MAX_CHECK_INTERVAL_MILLIS = 15_000;

    // The working time in which a flood, and a high rate whose events this gate lacks, would have returned.
    private static final long FLOOD_RETURN_MILLIS = Duration.ofMinutes(1).toMillis();
    private static final long MIN_RATE_RETURN_MILLIS = Duration.ofMinutes(10).toMillis();

    private record Key(Kind kind, int cohort) {}

    /** The time since a rule last listed a warning, and the part of it in which the canary has worked. */
    private record Absence(long startMillis, long workedMillis) {}

    private final RolloutContext context;
    private final CohortRule cohortRule;
    private final FloodRule floodRule;
    private Map<Warning, Absence> absences = new HashMap<>();
    private long checkMillis;

    SavedWarnings(RolloutContext context, CohortRule cohortRule, FloodRule floodRule) {
        this.context = context;
        this.cohortRule = cohortRule;
        this.floodRule = floodRule;
    }

    /** Returns the canaries that the rules list, and those whose saved warning has not been refuted. */
    public IntStream streamCanaries() {
        return IntStream.concat(
                listCurrentKeys().stream().mapToInt(Key::cohort),
                readWarnings().stream()
                        .filter(warning -> computeReturnMillis(warning) > 0)
                        .mapToInt(Warning::getCohort));
    }

    /** Saves the new warnings, and deletes the refuted ones. Call it on the leader, while the data is fresh. */
    public void saveWarnings() {
        long nowMillis = context.getTimeMillis();
        long intervalMillis = Math.min(MAX_CHECK_INTERVAL_MILLIS, nowMillis - checkMillis);
        if (intervalMillis < CHECK_INTERVAL_MILLIS) {
            return;
        }
        checkMillis = nowMillis;
        Set<Key> unsavedKeys = listCurrentKeys();
        List<Warning> warnings = new ArrayList<>();
        Map<Warning, Absence> newAbsences = new HashMap<>();
        for (Warning warning : readWarnings()) {
            if (unsavedKeys.remove(new Key(warning.getKind(), warning.getCohort()))) {
                warnings.add(warning);
                continue;
            }
            Absence previous = absences.get(warning);
            Absence absence = previous == null
                    ? new Absence(nowMillis, 0)
                    : new Absence(
                            previous.startMillis(),
                            previous.workedMillis() + (isWorking(warning.getCohort()) ? intervalMillis : 0));
            if (absence.workedMillis() < computeReturnMillis(warning)
                    && nowMillis - absence.startMillis() < computeReturnMillis(warning) + FleetHistory.DAY_MILLIS) {
                warnings.add(warning);
                newAbsences.put(warning, absence);
            }
        }
        absences = newAbsences;
        unsavedKeys.forEach(key -> warnings.add(Warning.newBuilder()
                .setKind(key.kind())
                .setCohort(key.cohort())
                .setGateStartMillis(context.eventLog.getStartMillis())
                .build()));
        context.records.writeRecord(
                KEY,
                warnings.isEmpty()
                        ? WarningsRecord.getDefaultInstance()
                        : WarningsRecord.newBuilder()
                                .setStageStartMillis(context.stage.getRecord().getStartMillis())
                                .addAllWarnings(warnings)
                                .build());
    }

    private Set<Key> listCurrentKeys() {
        Set<Key> keys = new LinkedHashSet<>();
        cohortRule.listWarnings().forEach(warning -> keys.add(new Key(Kind.KIND_RATE, warning.cohort())));
        floodRule.streamFloodedCanaries().forEach(cohort -> keys.add(new Key(Kind.KIND_FLOOD, cohort)));
        return keys;
    }

    private List<Warning> readWarnings() {
        return context.records
                .readRecord(KEY, WarningsRecord.parser())
                .filter(record -> record.getStageStartMillis()
                        == context.stage.getRecord().getStartMillis())
                .map(WarningsRecord::getWarningsList)
                .orElse(List.of());
    }

    /** Returns the working time without {@code warning} that refutes it; 0 if its rule can be trusted, or no longer applies. */
    private long computeReturnMillis(Warning warning) {
        int cohort = warning.getCohort();
        if (!context.assignments.isOnCandidate(cohort)
                || context.assignments.isProbed(cohort)
                || context.observations.getRobotCount(cohort) == 0) {
            return 0;
        }
        if (warning.getKind() == Kind.KIND_FLOOD) {
            return FLOOD_RETURN_MILLIS;
        }
        return context.eventLog.startsAfter(warning.getGateStartMillis())
                ? Math.max(MIN_RATE_RETURN_MILLIS, context.stage.getRecord().getPeriodMillis())
                : 0;
    }

    private boolean isWorking(int cohort) {
        return 2 * context.observations.getWorkingCount(cohort) > context.observations.getUsualWorkingCount(cohort);
    }
}
