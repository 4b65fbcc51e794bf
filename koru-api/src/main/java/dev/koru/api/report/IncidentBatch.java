package dev.koru.api.report;

import dev.koru.api.Validation;
import java.util.List;

/**
 * Incidents to count.
 *
 * @param incidents the incidents to count
 */
public record IncidentBatch(List<Incident> incidents) {
    public static final int MAX_INCIDENT_COUNT = 1000;

    public IncidentBatch {
        Validation.requireRange("the number of incidents", incidents.size(), 1, MAX_INCIDENT_COUNT);
    }
}
