package dev.koru.cli.common;

import dev.koru.api.fleet.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The mixin that selects cohorts. */
public final class SelectorOptions {
    @Option(names = "--site", paramLabel = "SITE", description = "Only this site. Repeatable.")
    List<String> sites = new ArrayList<>();

    @Option(names = "--hardware", paramLabel = "REVISION", description = "Only this hardware revision. Repeatable.")
    List<String> hardwareRevisions = new ArrayList<>();

    @Option(names = "--task", paramLabel = "TASK", description = "Only this task. Repeatable.")
    List<String> tasks = new ArrayList<>();

    @Option(names = "--label", paramLabel = "KEY=VALUE", description = "Only cohorts with this label. Repeatable.")
    List<String> labels = new ArrayList<>();

    public Selector toSelector() {
        return new Selector(sites, hardwareRevisions, tasks, labels, List.of());
    }

    /** Returns empty if no option was given. */
    public Optional<Selector> findSelector() {
        return Optional.of(toSelector()).filter(selector -> !selector.equals(Selector.ALL));
    }

    /** Returns the values of all conditions of {@code selector}, for display. */
    public static List<String> listValues(Selector selector) {
        List<String> exclusions = selector.exclude().stream()
                .map(exclusion -> "not " + listValues(exclusion.toSelector()))
                .toList();
        return Stream.of(
                        selector.sites(), selector.hardwareRevisions(), selector.tasks(), selector.labels(), exclusions)
                .flatMap(List::stream)
                .toList();
    }
}
