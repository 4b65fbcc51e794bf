package dev.koru.cli.model;

import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.model.PrefetchRequest;
import dev.koru.cli.common.SelectorOptions;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "prefetch", description = "Have robots store a model ahead of its rollout.")
final class PrefetchCommand extends ModelCommand.ModelTargetCommand {
    @Mixin
    SelectorOptions cohorts;

    @Option(
            names = "--window",
            paramLabel = "START-END",
            description = "Download only between these times of day, such as 22:00-05:00.")
    @Nullable
    String window;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The window's time zone, such as Asia/Tokyo (default: this machine's).")
    @Nullable
    String timeZone;

    @Option(names = "--cancel", description = "Stop prefetching the model, and delete it from the robots.")
    boolean cancel;

    @Override
    protected void execute(KoruClient client) {
        PrefetchRequest.Window period = parseWindow();
        String schedule = period == null
                ? ""
                : " from " + period.start() + " to " + period.end() + " (" + period.timeZone() + ")";
        output.printResult(
                client.call(
                        ModelEndpoints.PREFETCH_MODEL.forName(model),
                        new PrefetchRequest(cohorts.toSelector(), period, cancel)),
                info -> cancel
                        ? "The selected cohorts no longer prefetch " + info.name()
                        : "The selected cohorts download " + info.name() + schedule
                                + ". Follow it with: koru model downloads " + info.name());
    }

    private PrefetchRequest.@Nullable Window parseWindow() {
        if (window == null) {
            Validation.require(timeZone == null, "--time-zone needs --window");
            return null;
        }
        String[] times = window.split("-", -1);
        Validation.require(
                times.length == 2, "--window must have the form 22:00-05:00, but is " + Validation.quote(window));
        return new PrefetchRequest.Window(
                times[0], times[1], timeZone == null ? ZoneId.systemDefault().getId() : timeZone);
    }
}
