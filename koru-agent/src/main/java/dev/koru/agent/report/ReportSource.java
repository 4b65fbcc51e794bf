package dev.koru.agent.report;

import dev.koru.protocol.wire.Attribution;

/** The model under which reports count. A summary, a block and an activation each have one source. */
public record ReportSource(long modelId, Attribution attribution) {
    static ReportSource ofModel(long modelId) {
        return new ReportSource(modelId, Attribution.getDefaultInstance());
    }
}
