package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import dev.koru.protocol.report.MetricNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every batch repeats its robots' lists of names, whose parsing costs as much as ten rows. Not thread-safe. */
final class MetricNamesCache {
    private static final int MAX_LIST_COUNT = 256;

    private final Map<ByteString, MetricNames> namesByEncoding = new HashMap<>();

    /** Equals {@link MetricNames#parseTable}. */
    List<MetricNames> parseTable(List<ByteString> encodedLists) {
        List<MetricNames> table = new ArrayList<>(encodedLists.size() + 1);
        table.add(MetricNames.EMPTY);
        for (ByteString encoded : encodedLists) {
            MetricNames names = namesByEncoding.get(encoded);
            table.add(names == null ? addNames(MetricNames.parseNames(encoded)) : names);
        }
        return table;
    }

    private MetricNames addNames(MetricNames names) {
        if (namesByEncoding.size() == MAX_LIST_COUNT) {
            namesByEncoding.clear();
        }
        namesByEncoding.put(names.encoded(), names);
        return names;
    }
}
