package dev.koru.ingest.state;

import java.util.ArrayList;
import java.util.List;

/** Decodes and encodes each timeline of a robot once for all edits of one status. The robot has the edits after {@link #close}. */
final class TimelineEditor implements AutoCloseable {
    private record OpenTimeline(String component, ModelRuns runs) {}

    private final RobotState robot;
    private final List<OpenTimeline> timelines = new ArrayList<>(1);

    TimelineEditor(RobotState robot) {
        this.robot = robot;
    }

    /** Returns the runs of {@code component} for one edit. Call it before the robot's status changes. */
    ModelRuns openRuns(String component) {
        for (OpenTimeline timeline : timelines) {
            if (timeline.component().equals(component)) {
                timeline.runs().removeOldestRuns();
                return timeline.runs();
            }
        }
        ModelRuns runs = robot.decodeTimeline(component);
        timelines.add(new OpenTimeline(component, runs));
        return runs;
    }

    @Override
    public void close() {
        timelines.forEach(timeline -> robot.setTimeline(timeline.component(), ModelTimeline.fromRuns(timeline.runs())));
    }
}
