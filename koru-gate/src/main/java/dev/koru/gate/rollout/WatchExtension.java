package dev.koru.gate.rollout;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.NumberTables;
import dev.koru.gate.design.Planner;
import dev.koru.gate.detector.BaselineLearner;
import dev.koru.gate.detector.dense.DenseProbeBudget;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.CountTestsRecord;
import dev.koru.gate.proto.DenseClearsRecord;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.NoticesRecord;
import dev.koru.gate.proto.NumberTable;
import dev.koru.gate.proto.OffsetRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.proto.TotalsRecord;
import dev.koru.gate.scheduler.Probe;
import dev.koru.gate.stage.StageTests;
import dev.koru.gate.state.Offsets;
import dev.koru.gate.state.Records;
import dev.koru.gate.state.SavedRollout;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.gate.state.StageState;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.GateStep;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Adds cohorts to a promoted rollout. The caller saves all three parts together, and then creates a new {@link Gate},
 * which {@linkplain Gate#inheritScores inherits the scores} of the previous one.
 *
 * @param step converts the records to the indexes of {@code plan}, so that open probes and spent budgets continue
 */
public record WatchExtension(List<Integer> cohortIds, GatePlan plan, GateStep step) {
    static WatchExtension fromCohorts(Layout layout, SavedRollout saved, List<GateCohort> cohorts) {
        GatePlan plan = Planner.appendCohorts(layout.getPlan(), cohorts);
        Layout extended = new Layout(plan);
        IntUnaryOperator mapping = new ScopeMapping(layout, extended)::getNewScope;
        Records records = new Records();
        records.replaceRecords(saved.records());
        convertOffsets(records, saved.records(), mapping);
        Records.streamKeyNumbers(saved.records().keySet(), Probe.KEY_PREFIX)
                .forEach(number -> convertRecord(
                        records,
                        Probe.KEY_PREFIX + number,
                        ProbeRecord.parser(),
                        probe -> convertProbe(probe, mapping)));
        convertRecord(
                records,
                DenseProbeBudget.KEY,
                DenseClearsRecord.parser(),
                clears -> DenseClearsRecord.newBuilder()
                        .addAllClears(clears.getClearsList().stream()
                                .map(clear -> clear.toBuilder()
                                        .setScope(mapping.applyAsInt(clear.getScope()))
                                        .build())
                                .toList())
                        .build());
        convertRecord(
                records,
                StageState.ORIGIN_KEY,
                TotalsRecord.parser(),
                origin -> origin.toBuilder()
                        .setTotals(NumberTables.padRows(origin.getTotals(), extended.getCohortCount()))
                        .build());
        convertRecord(
                records,
                BaselineLearner.KEY,
                NumberTable.parser(),
                totals -> NumberTables.padRows(totals, extended.getCohortCount()));
        convertRecord(
                records,
                StageTests.KEY,
                CountTestsRecord.parser(),
                tests -> CountTestsRecord.newBuilder()
                        .addAllTests(convertTests(tests.getTestsList(), mapping))
                        .build());
        // An alarm may page once more.
        convertRecord(
                records,
                Decision.NOTICES_KEY,
                NoticesRecord.parser(),
                notices -> notices.toBuilder().clearAlarmMillis().build());
        GateStep.Builder step = GateStep.newBuilder().setExpectedStepCount(saved.stepCount());
        records.moveChanges(step);
        return new WatchExtension(cohorts.stream().map(GateCohort::id).toList(), plan, step.build());
    }

    private static void convertOffsets(Records records, Map<String, ByteString> saved, IntUnaryOperator mapping) {
        Map<Integer, OffsetRecord> offsets = new TreeMap<>();
        Records.streamKeyNumbers(saved.keySet(), Offsets.KEY_PREFIX).forEach(scope -> {
            offsets.put(
                    mapping.applyAsInt(scope),
                    records.readRecord(Offsets.KEY_PREFIX + scope, OffsetRecord.parser())
                            .orElseThrow());
            records.removeRecord(Offsets.KEY_PREFIX + scope);
        });
        offsets.forEach((scope, offset) -> records.writeRecord(Offsets.KEY_PREFIX + scope, offset));
    }

    private static ProbeRecord convertProbe(ProbeRecord probe, IntUnaryOperator mapping) {
        return probe.toBuilder()
                .setScope(mapping.applyAsInt(probe.getScope()))
                .clearHarmTests()
                .addAllHarmTests(convertTests(probe.getHarmTestsList(), mapping))
                .clearCertifications()
                .addAllCertifications(convertTests(probe.getCertificationsList(), mapping))
                .build();
    }

    private static List<BetRecord> convertTests(List<BetRecord> tests, IntUnaryOperator mapping) {
        return tests.stream()
                .map(test -> test.toBuilder()
                        .setScope(mapping.applyAsInt(test.getScope()))
                        .build())
                .toList();
    }

    private static <T extends MessageLite> void convertRecord(
            Records records, String key, Parser<T> parser, UnaryOperator<T> conversion) {
        records.readRecord(key, parser).ifPresent(record -> records.writeRecord(key, conversion.apply(record)));
    }
}
