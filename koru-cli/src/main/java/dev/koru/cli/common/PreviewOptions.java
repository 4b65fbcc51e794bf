package dev.koru.cli.common;

import dev.koru.api.fleet.ModelChange;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The mixin of commands that can change the model of robots without a rollout. */
public final class PreviewOptions {
    @Option(names = "--dry-run", description = "Show what would change, and change nothing.")
    boolean dryRun;

    @Option(names = "--confirm", description = "Proceed even if robots would switch models or many would be retired.")
    boolean confirmed;

    public boolean isDryRun() {
        return dryRun;
    }

    public boolean isConfirmed() {
        return confirmed;
    }

    public static String formatChanges(List<ModelChange> changes) {
        return changes.isEmpty()
                ? "No robot would switch models.\n"
                : changes.stream()
                        .map(change -> "It would " + change.describeChange() + ".\n")
                        .collect(Collectors.joining());
    }
}
