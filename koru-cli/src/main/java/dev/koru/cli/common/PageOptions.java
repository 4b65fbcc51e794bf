package dev.koru.cli.common;

import dev.koru.api.PageQuery;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of commands that list named items. */
public final class PageOptions {
    @Option(names = "--limit", paramLabel = "N", description = "Only the newest N.")
    @Nullable
    Integer limit;

    @Option(names = "--before", paramLabel = "NAME", description = "Only those older than NAME.")
    @Nullable
    String before;

    public PageQuery toQuery() {
        return new PageQuery(before, limit);
    }
}
