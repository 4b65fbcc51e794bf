package dev.koru.controller.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.json.Json;
import dev.koru.api.metric.DeletedMetric;
import dev.koru.api.metric.MetricApi;
import dev.koru.api.metric.MetricKind;
import dev.koru.api.metric.MetricList;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.report.MetricTotal;
import dev.koru.api.report.TotalsQuery;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Metrics;
import dev.koru.count.PartitionCounter;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.MetricIdQuery;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Implements the metric operations. */
public final class MetricService implements MetricApi {
    private final RequestExecutor requests;
    private final PartitionCaller partitions;

    public MetricService(RequestExecutor requests, PartitionCaller partitions) {
        this.requests = requests;
        this.partitions = partitions;
    }

    @Override
    public CompletableFuture<MetricSpec> defineMetric(MutationContext context, MetricSpec spec) {
        Command.Builder command = requests.createCommand(
                        context, "metric.define", spec.name(), new String(Json.encode(spec), UTF_8))
                .setDefineMetric(toDefinition(spec));
        return requests.prepareAndSave(command, state -> {
                    PartitionCounter.listReportedNames(command.getDefineMetric())
                            .forEach(MetricService::checkName);
                    return readMinimumId(state)
                            .thenApply(id -> command.setDefineMetric(
                                    command.getDefineMetric().toBuilder().setId(id)));
                })
                .thenApply(state -> spec);
    }

    /** Partitions keep the counts and history of the definitions that a restore has lost, so a new id must follow theirs. */
    private CompletableFuture<Integer> readMinimumId(ControllerState state) {
        if (state.getStamp().getGeneration() == 1) {
            return CompletableFuture.completedFuture(BuiltInMetrics.FIRST_CUSTOM_ID);
        }
        return partitions
                .sendToAll(state, IngestRequest.newBuilder().setMetricIdQuery(MetricIdQuery.getDefaultInstance()))
                .thenApply(responses -> BuiltInMetrics.FIRST_CUSTOM_ID
                        + responses.stream()
                                .mapToInt(IngestResponse::getIssuedMetricIdCount)
                                .max()
                                .orElse(0));
    }

    @Override
    public CompletableFuture<DeletedMetric> deleteMetric(MutationContext context, String name) {
        return requests.saveCommand(requests.createCommand(context, "metric.delete", name, "")
                        .setDeleteMetric(name))
                .thenApply(state -> new DeletedMetric(name));
    }

    @Override
    public CompletableFuture<List<MetricSpec>> listCustomDefinitions() {
        return requests.readState()
                .thenApply(state -> Metrics.listDefinitions(state).stream()
                        .filter(definition -> !Metrics.isBuiltIn(definition))
                        .map(MetricService::toSpec)
                        .toList());
    }

    @Override
    public CompletableFuture<MetricList> listMetrics() {
        return requests.readState()
                .thenCompose(state -> new TotalsReader(partitions, Runnable::run)
                        .readTotals(state, new TotalsQuery(null, false))
                        .thenApply(totals -> describeMetrics(Metrics.listDefinitions(state), totals.metrics())));
    }

    private static MetricList describeMetrics(List<MetricDefinition> definitions, List<MetricTotal> totals) {
        return new MetricList(
                definitions.stream()
                        .map(definition -> new MetricList.Item(
                                toSpec(definition),
                                Metrics.isBuiltIn(definition),
                                totals.stream()
                                        .filter(total -> total.name().equals(definition.getName())
                                                && readsTotal(definition, total))
                                        .map(MetricTotal::lastReceivedAt)
                                        .max(Comparator.naturalOrder())
                                        .orElse(null)))
                        .toList(),
                totals.stream()
                        .filter(total -> definitions.stream().noneMatch(definition -> readsTotal(definition, total)))
                        .toList());
    }

    /** A counter can serve as a measured value, but not the reverse. */
    private static boolean readsTotal(MetricDefinition definition, MetricTotal total) {
        return PartitionCounter.listReportedNames(definition).contains(total.name())
                && (total.counter() || Metrics.getKind(definition) == MetricKind.VALUES);
    }

    private static void checkName(String name) {
        try {
            MetricNames.checkName(name);
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the definition of {@code spec}, without an id. */
    public static MetricDefinition toDefinition(MetricSpec spec) {
        MetricDefinition.Builder definition = MetricDefinition.newBuilder()
                .setName(spec.name())
                .setKind(MetricDefinition.Kind.valueOf("KIND_" + spec.kind().name()))
                .setUnit(Objects.requireNonNullElse(spec.unit(), ""))
                .setLowerIsWorse(spec.worse() == MetricSpec.Direction.LOWER);
        Optional.ofNullable(spec.toleratedChange()).ifPresent(definition::setToleratedChange);
        Optional.ofNullable(spec.limit()).ifPresent(definition::setValueLimit);
        return definition.build();
    }

    private static MetricSpec toSpec(MetricDefinition definition) {
        return new MetricSpec(
                definition.getName(),
                Metrics.getKind(definition),
                definition.getUnit().isEmpty() ? null : definition.getUnit(),
                definition.getLowerIsWorse() ? MetricSpec.Direction.LOWER : MetricSpec.Direction.HIGHER,
                definition.hasToleratedChange() ? definition.getToleratedChange() : null,
                definition.hasValueLimit() ? definition.getValueLimit() : null);
    }
}
