package dev.koru.api.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of reports.
 *
 * @param reports the reports of this page, which can be empty before the last
 * @param nextCursor absent on the last page; an earlier page may be short or empty
 */
public record ReportPage(
        List<StoredReport> reports, @Nullable String nextCursor) {}
