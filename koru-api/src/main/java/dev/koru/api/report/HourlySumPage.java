package dev.koru.api.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sums over one page of reports. A group can be on several pages, and its total is the sum of those.
 *
 * @param sums partial sums; a group can recur on later pages
 * @param nextCursor absent on the last page
 */
public record HourlySumPage(List<HourlySum> sums, @Nullable String nextCursor) {}
