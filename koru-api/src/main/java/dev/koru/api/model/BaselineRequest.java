package dev.koru.api.model;

import dev.koru.api.fleet.Selector;
import java.util.List;

/**
 * The cohorts that get a baseline. The lists are those of {@link Selector}.
 *
 * @param exclude sets of cohorts to leave out
 * @param confirm whether robots that report another model may be switched
 */
public record BaselineRequest(
        List<String> sites,
        List<String> hardwareRevisions,
        List<String> tasks,
        List<String> labels,
        List<Selector.Exclusion> exclude,
        boolean confirm) {
    public static BaselineRequest of(Selector selector, boolean confirm) {
        return new BaselineRequest(
                selector.sites(),
                selector.hardwareRevisions(),
                selector.tasks(),
                selector.labels(),
                selector.exclude(),
                confirm);
    }

    public Selector toSelector() {
        return new Selector(sites, hardwareRevisions, tasks, labels, exclude);
    }
}
