package dev.koru.agent.report;

import dev.koru.protocol.Components;
import dev.koru.protocol.wire.Attribution;
import java.util.Map;
import java.util.TreeMap;

/** The models under which reports count. A summary, a block and an activation each have one source. */
public record ReportSource(long modelId, Attribution attribution) {
    /** Returns the source of reports that count for several components. {@code sources} has each one's own, by its wire name. */
    public static ReportSource combine(Map<String, ReportSource> sources) {
        ReportSource main = sources.getOrDefault(Components.MAIN, ofModel(0));
        if (sources.size() == 1 && sources.containsKey(Components.MAIN)) {
            return main;
        }
        Attribution.Builder combined = main.attribution.toBuilder();
        new TreeMap<>(sources)
                .tailMap(Components.MAIN, false)
                .forEach((component, source) -> combined.addComponentModelsBuilder()
                        .setComponent(component)
                        .setModelId(source.modelId)
                        .setAttribution(source.attribution));
        return new ReportSource(main.modelId, combined.build());
    }

    static ReportSource ofModel(long modelId) {
        return new ReportSource(modelId, Attribution.getDefaultInstance());
    }
}
