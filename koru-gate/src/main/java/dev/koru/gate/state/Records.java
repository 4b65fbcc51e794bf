package dev.koru.gate.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.koru.count.StoredFormat;
import dev.koru.protocol.wire.GateStep;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** A gate's durable state as it will be once its pending step is saved, and the changes that no step carries yet. */
public final class Records {
    /** Ends the key of a record that holds cumulative counts. */
    public static final String ORIGIN_KEY_SUFFIX = "/origin";

    private final Map<String, ByteString> values = new HashMap<>();
    private final Map<String, ByteString> changes = new TreeMap<>();

    /** Stores {@code message}. One that has only default values is the same as none. */
    public void writeRecord(String key, MessageLite message) {
        setValue(key, message.toByteString());
    }

    public void removeRecord(String key) {
        setValue(key, ByteString.EMPTY);
    }

    public <T> Optional<T> readRecord(String key, Parser<T> parser) {
        return Optional.ofNullable(values.get(key))
                .map(bytes -> StoredFormat.parseMessage("gate record " + key, parser, bytes));
    }

    public boolean hasChanges() {
        return !changes.isEmpty();
    }

    public void moveChanges(GateStep.Builder step) {
        step.putAllRecords(changes);
        changes.clear();
    }

    /** Replaces all records, and returns the keys whose values differed. */
    public Set<String> replaceRecords(Map<String, ByteString> saved) {
        Set<String> changedKeys = new TreeSet<>();
        values.keySet().removeIf(key -> !saved.containsKey(key) && changedKeys.add(key));
        saved.forEach((key, value) -> {
            if (!value.equals(values.put(key, value))) {
                changedKeys.add(key);
            }
        });
        changes.clear();
        return changedKeys;
    }

    /** Returns the distinct numbers in those of {@code keys} that have the form {@code prefix + number[/suffix]}. */
    public static IntStream streamKeyNumbers(Set<String> keys, String prefix) {
        return keys.stream()
                .filter(key -> key.startsWith(prefix))
                .mapToInt(key -> Integer.parseInt(key.substring(prefix.length()).split("/", 2)[0]))
                .distinct();
    }

    private void setValue(String key, ByteString value) {
        ByteString previous = value.isEmpty() ? values.remove(key) : values.put(key, value);
        if (!value.equals(previous == null ? ByteString.EMPTY : previous)) {
            changes.put(key, value);
        }
    }
}
