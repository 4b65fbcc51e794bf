package dev.koru.agent.site;

import dev.koru.api.Validation;
import dev.koru.protocol.wire.SitePlan;
import dev.koru.protocol.wire.SiteReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the models that {@code koru site revert} means. */
final class RevertSelector {
    private static final int MIN_DIGEST_PREFIX_LENGTH = 8;

    private final SitePlan plan;
    private final Map<String, SiteReport.Model> runningByDigest = new TreeMap<>();

    RevertSelector(SitePlan plan, Stream<SiteReport> reports) {
        this.plan = plan;
        reports.flatMap(report -> report.getRunningModelsList().stream())
                .forEach(model -> runningByDigest.merge(
                        model.getDigest(),
                        model,
                        (first, second) -> first.getName().isEmpty() ? second : first));
    }

    /** Returns the name of a model, or else its digest. */
    String describeModel(String digest) {
        return streamKnownModels()
                .filter(model ->
                        model.getDigest().equals(digest) && !model.getName().isEmpty())
                .map(SiteReport.Model::getName)
                .findFirst()
                .orElse(digest);
    }

    /** Returns the watched or running model with this name or start of its digest, or throws {@link IllegalArgumentException}. */
    SiteReport.Model selectModel(String nameOrDigest) {
        return streamKnownModels()
                .filter(model -> (!nameOrDigest.isEmpty() && model.getName().equals(nameOrDigest))
                        || (nameOrDigest.length() >= MIN_DIGEST_PREFIX_LENGTH
                                && model.getDigest().startsWith(nameOrDigest)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the site neither runs nor watches a model "
                        + Validation.quote(nameOrDigest) + "; " + describeRunningModels()));
    }

    /** Returns the watched models that robots run, or else the only running one, or throws {@link IllegalArgumentException}. */
    Collection<SiteReport.Model> selectRecentModels() {
        List<SiteReport.Model> watched = runningByDigest.values().stream()
                .filter(model -> plan.getWatchesList().stream()
                        .anyMatch(watch -> watch.getDigest().equals(model.getDigest())))
                .toList();
        if (watched.isEmpty() && runningByDigest.size() != 1) {
            throw new IllegalArgumentException(
                    "no running model is new, so name one with --model; " + describeRunningModels());
        }
        return watched.isEmpty() ? runningByDigest.values() : watched;
    }

    private String describeRunningModels() {
        return runningByDigest.isEmpty()
                ? "no robot with a model is connected to this node"
                : runningByDigest.keySet().stream()
                        .map(this::describeModel)
                        .collect(Collectors.joining(", ", "its robots run ", ""));
    }

    private Stream<SiteReport.Model> streamKnownModels() {
        return Stream.concat(
                plan.getWatchesList().stream()
                        .map(watch -> SiteReport.Model.newBuilder()
                                .setComponent(watch.getComponent())
                                .setDigest(watch.getDigest())
                                .setName(watch.getModelName())
                                .build()),
                runningByDigest.values().stream());
    }
}
