package dev.koru.controller.state;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.protocol.FeatureLevels;
import java.util.List;
import java.util.Set;

/** Refuses the commands and states of later releases. */
final class ReadableData {
    private ReadableData() {}

    /** Throws {@link UnreadableDataException} if {@code message} has a feature level or a field that this release lacks. */
    static void checkMessage(Message message, int featureLevel) {
        if (featureLevel < FeatureLevels.FIRST || featureLevel > FeatureLevels.MAX_SUPPORTED) {
            throw new UnreadableDataException(
                    "a %s has feature level %d, but this release supports levels %d to %d; upgrade this node"
                            .formatted(
                                    message.getDescriptorForType().getName(),
                                    featureLevel,
                                    FeatureLevels.FIRST,
                                    FeatureLevels.MAX_SUPPORTED));
        }
        checkFields(message);
    }

    private static void checkFields(Message message) {
        Set<Integer> unknownNumbers = message.getUnknownFields().asMap().keySet();
        if (!unknownNumbers.isEmpty()) {
            throw new UnreadableDataException(
                    "a %s has the fields %s, which this release does not know; upgrade this node"
                            .formatted(message.getDescriptorForType().getName(), unknownNumbers));
        }
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
                continue;
            }
            if (field.isRepeated()) {
                ((List<?>) message.getField(field)).forEach(element -> checkFields((Message) element));
            } else if (message.hasField(field)) {
                checkFields((Message) message.getField(field));
            }
        }
    }
}
