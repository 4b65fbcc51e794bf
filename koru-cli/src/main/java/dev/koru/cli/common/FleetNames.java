package dev.koru.cli.common;

import dev.koru.api.ApiException;
import dev.koru.api.PageQuery;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.model.ModelInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Translates between ids and names. It fetches each list from the cluster when it is first needed. */
public final class FleetNames {
    private final KoruClient client;
    private @Nullable List<ModelInfo> models;
    private @Nullable Map<Integer, String> cohortNames;

    public FleetNames(KoruClient client) {
        this.client = client;
    }

    /** Returns the name of the model with this digest or digest prefix, or the short digest if no name is available. */
    public String formatModel(@Nullable String digest) {
        if (models == null) {
            models = fetchModels();
        }
        return models.stream()
                .filter(model ->
                        digest != null && !digest.isEmpty() && model.digest().startsWith(digest))
                .map(ModelInfo::name)
                .findFirst()
                .orElseGet(() -> TextFormats.formatDigest(digest));
    }

    public String formatCohort(int cohortId) {
        return getCohortNames().getOrDefault(cohortId, Integer.toString(cohortId));
    }

    public static boolean isCohortId(String nameOrId) {
        return nameOrId.matches("-?\\d{1,9}");
    }

    /**
     * Splits {@code list} at each comma that has a whole id or SITE/HARDWARE/TASK on both sides, because a name can contain
     * commas. The result is never empty, which would select every cohort.
     */
    public static List<String> splitCohortList(String list) {
        List<String> cohorts = new ArrayList<>();
        int startIndex = 0;
        for (int index = list.indexOf(','); index >= 0; index = list.indexOf(',', index + 1)) {
            if (isWholeCohort(list.substring(startIndex, index)) && startsWithCohort(list.substring(index + 1))) {
                cohorts.add(list.substring(startIndex, index));
                startIndex = index + 1;
            }
        }
        cohorts.add(list.substring(startIndex));
        return cohorts;
    }

    private static boolean isWholeCohort(String text) {
        return isCohortId(text) || text.matches(".*/.*/.*");
    }

    private static boolean startsWithCohort(String list) {
        return isWholeCohort(list) || isCohortId(list.split(",", -1)[0]);
    }

    /** Returns the id of {@code SITE/HARDWARE/TASK}. An id needs no request. */
    public int parseCohort(String nameOrId) {
        if (isCohortId(nameOrId)) {
            return Integer.parseInt(nameOrId);
        }
        List<Integer> ids = getCohortNames().entrySet().stream()
                .filter(entry -> entry.getValue().equals(nameOrId))
                .map(Map.Entry::getKey)
                .toList();
        Validation.require(
                ids.size() == 1,
                ids.size() + " cohorts are named " + Validation.quote(nameOrId)
                        + "; 'koru fleet cohorts' lists their ids");
        return ids.get(0);
    }

    /** An outage while a result is printed must not change the outcome of the command. */
    private List<ModelInfo> fetchModels() {
        try {
            return client.call(ModelEndpoints.LIST_MODELS, PageQuery.ALL).items();
        } catch (ApiException e) {
            if (!e.code().isRetryable()) {
                throw e;
            }
            return List.of();
        }
    }

    private Map<Integer, String> getCohortNames() {
        if (cohortNames == null) {
            cohortNames = client.fleet().listCohorts().stream()
                    .collect(Collectors.toMap(
                            Cohort::id,
                            cohort ->
                                    TextFormats.formatCohort(cohort.site(), cohort.hardwareRevision(), cohort.task())));
        }
        return cohortNames;
    }
}
