package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.api.policy.Policy;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StoredPlan;
import dev.koru.controller.proto.StoredPolicy;
import dev.koru.controller.proto.StoredSelector;
import dev.koru.controller.proto.StoredSpec;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredDocumentsTest {
    /** Every field, none with its default value. */
    private static final String SPEC = """
            {"name": "r", "model": "m", "metrics": ["stuck"], "seed": 1, "shadow": true, "allow_unwatched": true,
             "selector": {"sites": ["a"], "hardware_revisions": ["b"], "tasks": ["c"], "labels": ["d=e"],
              "exclude": [{"sites": ["f"], "hardware_revisions": ["g"], "tasks": ["h"], "labels": ["i=j"]}]},
             "stages": [{"percent": 100.0, "holdback": true, "min_soak_seconds": 2, "timeout_seconds": 3,
              "require_approval": true, "max_fleet_rate_ratio": 4.0, "max_class_rate_ratio": 5.0, "pilot_sites": ["k"]},
              {"percent": 1.0, "labels": ["m=n"]}, {"percent": 100.0}],
             "freeze_windows": [{"sites": ["l"], "time_zone": "UTC", "days": ["friday"], "start": "22:00", "end": "06:00"}],
             "warm_up_seconds": 6, "probes": false, "watch_seconds": 7, "max_switches": 18,
             "critical_events": [{"metric": "collision", "count": 9}], "take_over": true}
            """;

    @Test
    void keepsEveryFieldOfASpec() throws IOException {
        RolloutSpec spec = Json.MAPPER.readValue(SPEC, RolloutSpec.class);
        byte[] stored = RolloutRecord.newBuilder()
                .setSpec(StoredDocuments.writeDocument(spec, StoredSpec.newBuilder()))
                .build()
                .toByteArray();

        assertThat(StoredDocuments.readSpec(RolloutRecord.parseFrom(stored))).isEqualTo(spec);
    }

    @Test
    void keepsZeroAndEmptyValuesThatDifferFromTheDefaults() throws IOException {
        Policy policy = Json.MAPPER.readValue("{\"required_stages\": [], \"min_watch_seconds\": 0}", Policy.class);
        StoredPolicy stored =
                StoredDocuments.writeDocument(policy, StoredPolicy.newBuilder()).build();

        assertThat(StoredDocuments.readDocument(stored, Policy.class))
                .isEqualTo(policy)
                .isNotEqualTo(Policy.DEFAULT);
    }

    @Test
    void refusesToDropAField() {
        assertThatThrownBy(() -> StoredDocuments.writeDocument(Policy.DEFAULT, StoredSelector.newBuilder()))
                .hasMessageContaining("has no field required_stages");
    }

    @Test
    void messagesHaveTheFieldsOfTheirRecords() {
        assertSameFields(RolloutSpec.class, StoredSpec.getDescriptor());
        assertSameFields(RolloutPlan.class, StoredPlan.getDescriptor());
        assertSameFields(Policy.class, StoredPolicy.getDescriptor());
        assertSameFields(Selector.class, StoredSelector.getDescriptor());
    }

    private static void assertSameFields(Class<?> recordType, Descriptor message) {
        List<BeanPropertyDefinition> properties = Json.MAPPER
                .getSerializationConfig()
                .introspect(Json.MAPPER.constructType(recordType))
                .findProperties();
        assertThat(properties)
                .extracting(BeanPropertyDefinition::getName)
                .containsExactlyInAnyOrderElementsOf(message.getFields().stream()
                        .map(FieldDescriptor::getName)
                        .toList());
        for (BeanPropertyDefinition property : properties) {
            JavaType type = property.getPrimaryType();
            JavaType elementType = type.isCollectionLikeType() ? type.getContentType() : type;
            if (elementType.isRecordType()) {
                Descriptor stored = message.findFieldByName(property.getName()).getMessageType();
                FieldDescriptor elements = stored.findFieldByName("elements");
                assertSameFields(elementType.getRawClass(), elements == null ? stored : elements.getMessageType());
            }
        }
    }
}
