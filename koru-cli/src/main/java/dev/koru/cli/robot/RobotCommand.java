package dev.koru.cli.robot;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ItemList;
import dev.koru.api.endpoint.RobotEndpoints;
import dev.koru.api.robot.LiveRobot;
import dev.koru.api.robot.LiveRobotPage;
import dev.koru.api.robot.LiveRobotQuery;
import dev.koru.api.robot.LiveState;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.robot.RobotTimeline;
import dev.koru.api.robot.TimelineQuery;
import dev.koru.api.robot.WorstRobot;
import dev.koru.api.robot.WorstRobotQuery;
import dev.koru.api.rollout.Evidence;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ComponentOption;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru robot} command group. */
@Command(
        name = "robot",
        description = "Show what robots run and why one is stuck, release holds, and pin robots.",
        subcommands = {
            RobotCommand.Summary.class,
            RobotCommand.ListRobots.class,
            RobotCommand.Timeline.class,
            RobotCommand.Worst.class,
            HoldCommands.ListHolds.class,
            HoldCommands.Release.class,
            PinCommands.PinRobot.class,
            PinCommands.UnpinRobot.class,
            PinCommands.ListPins.class
        })
public final class RobotCommand {
    private static String formatRobots(List<LiveRobot> robots) {
        TextTable<LiveRobot> table = new TextTable<LiveRobot>()
                .addColumn("ROBOT", LiveRobot::robotId)
                .addColumn(
                        "COHORT",
                        robot -> TextFormats.formatCohort(robot.site(), robot.hardwareRevision(), robot.task()))
                .addColumn("STATE", LiveRobot::state)
                .addColumn("MODEL", LiveRobot::model)
                .addColumn("DESIRED", LiveRobot::desiredModel)
                .addColumn("LAST CONTACT", robot -> TextFormats.formatMillis(robot.lastContactAgeMillis()))
                .addColumn("AGENT", LiveRobot::agentVersion)
                .addColumn("CERTIFICATE EXPIRES", LiveRobot::certificateExpiresAt)
                .addColumn("CONDITION", LiveRobot::condition)
                .addColumn("CAUSE", LiveRobot::cause);
        if (robots.stream().anyMatch(robot -> !robot.components().isEmpty())) {
            table.addColumn(
                    "OTHER COMPONENTS",
                    robot -> robot.components().stream()
                            .map(RobotCommand::formatComponent)
                            .collect(Collectors.joining(", ")));
        }
        return table.format(robots);
    }

    private static String formatComponent(LiveRobot.OtherComponent component) {
        String problem = component.cause() == null ? component.condition() : component.cause();
        return component.name() + ": " + TextFormats.formatValue(component.model())
                + (problem == null || problem.equals("normal") ? "" : " (" + problem + ")");
    }

    @Command(name = "summary", description = "Count each site's robots by state and model.")
    static final class Summary extends ApiCommand {
        @Mixin
        ComponentOption component;

        @Option(names = "--site", paramLabel = "SITE", description = "Count each cohort of this site instead.")
        @Nullable
        String site;

        @Override
        protected void execute(KoruClient client) {
            TextTable<RobotCounts> table = new TextTable<RobotCounts>().addColumn("SITE", RobotCounts::site);
            if (site != null) {
                table.addColumn("REVISION", RobotCounts::hardwareRevision).addColumn("TASK", RobotCounts::task);
            }
            table.addColumn("ROBOTS", RobotCounts::robotCount)
                    .addColumn("CONNECTED", RobotCounts::connectedCount)
                    .addColumn("STUCK", RobotCounts::stuckCount)
                    .addColumn("OFFLINE", RobotCounts::offlineCount)
                    .addColumn("NEVER CONNECTED", RobotCounts::neverConnectedCount)
                    .addColumn(
                            "MODELS",
                            counts -> counts.models().stream()
                                    .map(count -> count.model() + ": " + count.robotCount())
                                    .collect(Collectors.joining(", ")));
            output.printResult(
                    client.call(RobotEndpoints.COUNT_ROBOTS, new RobotCountsQuery(site, component.getName())),
                    table::formatItems);
        }
    }

    @Command(name = "list", description = "List robots with their last reported state.")
    static final class ListRobots extends ApiCommand {
        @Mixin
        ComponentOption component;

        @Option(names = "--site", paramLabel = "SITE", description = "Only this site.")
        @Nullable
        String site;

        @Option(names = "--hardware", paramLabel = "REVISION", description = "Only this hardware revision.")
        @Nullable
        String hardwareRevision;

        @Option(names = "--task", paramLabel = "TASK", description = "Only this task.")
        @Nullable
        String task;

        @Option(names = "--state", paramLabel = "STATE", description = "connected, stuck, offline or never_connected.")
        @Nullable
        LiveState state;

        @Override
        protected void execute(KoruClient client) {
            List<LiveRobot> robots = new ArrayList<>();
            String cursor = null;
            do {
                LiveRobotPage page = client.call(
                        RobotEndpoints.LIST_LIVE_ROBOTS,
                        new LiveRobotQuery(
                                site,
                                hardwareRevision,
                                task,
                                null,
                                state,
                                cursor,
                                LiveRobotQuery.MAX_LIMIT,
                                component.getName()));
                robots.addAll(page.robots());
                cursor = page.nextCursor();
            } while (cursor != null);
            output.printResult(new ItemList<>(robots), list -> formatRobots(list.items()));
        }
    }

    @Command(name = "timeline", description = "Show which models a robot ran, and who decided so.")
    static final class Timeline extends ApiCommand {
        @Mixin
        ComponentOption component;

        @Parameters(paramLabel = "ROBOT", description = "Id of the robot.")
        String robotId;

        @Override
        protected void execute(KoruClient client) {
            TextTable<RobotTimeline.ModelStart> table = new TextTable<RobotTimeline.ModelStart>()
                    .addColumn("FROM", RobotTimeline.ModelStart::time)
                    .addColumn("MODEL", RobotTimeline.ModelStart::model)
                    .addColumn("ROLLOUT", RobotTimeline.ModelStart::rollout)
                    .addColumn("DECISION", RobotTimeline.ModelStart::decision)
                    .addColumn("ACTOR", RobotTimeline.ModelStart::actor)
                    .addColumn("APPROVED BY", RobotTimeline.ModelStart::approvedBy);
            output.printResult(
                    client.call(RobotEndpoints.GET_TIMELINE, new TimelineQuery(robotId, component.getName())),
                    timeline -> (timeline.robot() == null
                                    ? "The robot is retired.\n"
                                    : formatRobots(List.of(timeline.robot())))
                            + "\n" + table.format(timeline.changes()));
        }
    }

    @Command(name = "worst", description = "List the robots with the most events on a rollout's model.")
    static final class Worst extends ApiCommand {
        @Parameters(paramLabel = "ROLLOUT", description = "Name of the rollout.")
        String rollout;

        @Option(
                names = "--metric",
                paramLabel = "NAME",
                description = "Metric to rank by (default: that of the latest alarm, or takeover).")
        @Nullable
        String metric;

        @Option(names = "--site", paramLabel = "SITE", description = "Only this site.")
        @Nullable
        String site;

        @Option(names = "--limit", paramLabel = "N", description = "Number of robots (default: ${DEFAULT-VALUE}).")
        int limit = WorstRobotQuery.DEFAULT_LIMIT;

        @Override
        protected void execute(KoruClient client) {
            TextTable<WorstRobot> table = new TextTable<WorstRobot>()
                    .addColumn("ROBOT", WorstRobot::robotId)
                    .addColumn(
                            "COHORT",
                            robot -> TextFormats.formatCohort(robot.site(), robot.hardwareRevision(), robot.task()))
                    .addColumn("METRIC", WorstRobot::metric)
                    .addColumn("EVENTS", WorstRobot::eventCount);
            output.printResult(
                    client.call(
                            RobotEndpoints.LIST_WORST_ROBOTS.forName(rollout),
                            new WorstRobotQuery(
                                    metric, site == null ? Evidence.Scope.FLEET : Evidence.Scope.SITE, site, limit)),
                    table::formatItems);
        }
    }
}
