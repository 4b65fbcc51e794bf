package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.json.Json;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.proto.RolloutRecord;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredJsonTest {
    /** Every field of feature level 2, none with its default value. Never edit it: clusters have such documents. */
    private static final String LEVEL_2_SPEC = """
            {"name": "r", "model": "m", "metrics": ["stuck"], "seed": 1, "shadow": true, "allow_unwatched": true,
             "selector": {"sites": ["a"], "hardware_revisions": ["b"], "tasks": ["c"], "labels": ["d=e"],
              "exclude": [{"sites": ["f"], "hardware_revisions": ["g"], "tasks": ["h"], "labels": ["i=j"]}]},
             "stages": [{"percent": 100.0, "holdback": true, "min_soak_seconds": 2, "timeout_seconds": 3,
              "require_approval": true, "max_fleet_rate_ratio": 4.0, "max_class_rate_ratio": 5.0, "pilot_sites": ["k"]},
              {"percent": 100.0}],
             "freeze_windows": [{"sites": ["l"], "time_zone": "UTC", "days": ["friday"], "start": "22:00", "end": "06:00"}],
             "warm_up_seconds": 6, "probes": false, "watch_seconds": 7, "max_switches": 18,
             "critical_events": [{"metric": "collision", "count": 9}], "take_over": true}
            """;

    @Test
    void keepsEveryFieldOfAStoredSpec() throws IOException {
        assertContainsValues(
                Json.MAPPER.readTree(StoredJson.formatDocument(parseSpec(LEVEL_2_SPEC))),
                Json.MAPPER.readTree(LEVEL_2_SPEC));
    }

    @Test
    void readsSpecThatALaterReleaseWrote() {
        assertThat(parseSpec(LEVEL_2_SPEC.replace("\"seed\"", "\"later_field\": null, \"seed\"")))
                .isEqualTo(parseSpec(LEVEL_2_SPEC));
    }

    private static RolloutSpec parseSpec(String json) {
        return StoredJson.parseSpec(RolloutRecord.newBuilder().setSpecJson(json).build());
    }

    private static void assertContainsValues(JsonNode actual, JsonNode expected) {
        if (expected.isValueNode()) {
            assertThat(actual).isEqualTo(expected);
        } else if (expected.isArray()) {
            IntStream.range(0, expected.size())
                    .forEach(index -> assertContainsValues(actual.path(index), expected.get(index)));
        } else {
            expected.properties().forEach(field -> assertContainsValues(actual.path(field.getKey()), field.getValue()));
        }
    }
}
