package dev.koru.cli.common;

import dev.koru.protocol.Components;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --component} mixin. */
public final class ComponentOption {
    @Option(
            names = "--component",
            paramLabel = "NAME",
            description = "The component, one of a robot's independently released models (default: main).")
    String name = Components.MAIN_DISPLAY_NAME;

    /** Returns null for "main", so that a controller which predates components accepts the request. */
    public @Nullable String getName() {
        return name.equals(Components.MAIN_DISPLAY_NAME) ? null : name;
    }

    /** Adds a column to {@code table} unless all {@code items} belong to "main". */
    public static <T> TextTable<T> addColumn(TextTable<T> table, List<T> items, Function<T, String> component) {
        return items.stream().map(component).allMatch(Components.MAIN_DISPLAY_NAME::equals)
                ? table
                : table.addColumn("COMPONENT", component::apply);
    }
}
