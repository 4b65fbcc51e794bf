package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.ScenarioException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The recorded working hours and incidents of a fleet, in the format that docs/scenarios.md describes. Immutable. */
final class FleetTrace {
    private static final int WORK_START = MetricTable.BUILT_IN_EVENT_COUNT;
    private static final int WORK_END = WORK_START + 1;

    private final FleetLayout layout;
    private final List<List<Row>> rowsBySite = new ArrayList<>();
    private final double[] workingSeconds;
    private final int[][] incidentCounts;
    private int lastSecond;

    /** A {@code kind} below {@link #WORK_START} is the metric of an incident. */
    private record Row(int second, int robotIndex, int kind) {}

    /** Receives incidents, with robot indexes relative to the site. */
    interface IncidentConsumer {
        void accept(int robot, int metric);
    }

    private FleetTrace(FleetLayout layout) {
        this.layout = layout;
        layout.getSites().forEach(site -> rowsBySite.add(new ArrayList<>()));
        workingSeconds = new double[layout.getCohorts().size()];
        incidentCounts = new int[workingSeconds.length][WORK_START];
    }

    static FleetTrace readTrace(String basePath) {
        try {
            FleetTrace trace = new FleetTrace(readLayout(Path.of(basePath + ".cohorts")));
            IntBuffer values = ByteBuffer.wrap(Files.readAllBytes(Path.of(basePath + ".bin")))
                    .asIntBuffer();
            Checks.require(values.remaining() % 3 == 0, "the size of the .bin file must be a multiple of 12 bytes");
            while (values.hasRemaining()) {
                trace.addRow(new Row(values.get(), values.get(), values.get()));
            }
            return trace;
        } catch (NoSuchFileException e) {
            throw new ScenarioException("evaluation.trace: file not found: " + e.getFile(), e);
        } catch (IOException | IllegalArgumentException e) {
            throw new ScenarioException("evaluation.trace: cannot read " + basePath + ": " + e.getMessage(), e);
        }
    }

    FleetLayout getLayout() {
        return layout;
    }

    int getLastSecond() {
        return lastSecond;
    }

    /** Returns a cohort's incidents per working robot-second over the whole trace. */
    double computeMeanRate(Cohort cohort, int metric) {
        return incidentCounts[cohort.index()][metric] / Math.max(1, workingSeconds[cohort.index()]);
    }

    /** Replays the rows of a site from the start time of its run. */
    void startReplay(SiteState state, IncidentConsumer incidents) {
        new Replay(state, incidents, rowsBySite.get(state.site().index())).start();
    }

    private static FleetLayout readLayout(Path file) throws IOException {
        FleetLayout.Builder builder = new FleetLayout.Builder();
        for (String line :
                Files.readString(file).replace("\uFEFF", "").strip().lines().toList()) {
            String[] fields = line.strip().split(",", -1);
            Checks.require(fields.length == 4, "expected site,hardware_revision,task,robot_count, but found: " + line);
            int robotCount = Integer.parseInt(fields[3]);
            Checks.requireRange("robot_count", robotCount, 1, 100_000);
            builder.addCohort(fields[0], fields[1], fields[2], robotCount);
        }
        return builder.build();
    }

    private void addRow(Row row) {
        Checks.requireRange("the second of a row", row.second(), lastSecond, Integer.MAX_VALUE);
        Checks.requireRange("the robot of a row", row.robotIndex(), 0, layout.getRobotCount() - 1);
        Checks.requireRange("the kind of a row", row.kind(), 0, WORK_END);
        lastSecond = row.second();
        Cohort cohort = layout.getCohortOfRobot(row.robotIndex());
        rowsBySite.get(cohort.siteIndex()).add(row);
        if (row.kind() < WORK_START) {
            incidentCounts[cohort.index()][row.kind()]++;
        } else {
            workingSeconds[cohort.index()] += row.kind() == WORK_START ? -row.second() : row.second();
        }
    }

    private static final class Replay {
        private final SiteState state;
        private final IncidentConsumer incidents;
        private final List<Row> rows;
        /** Per robot, the number of work periods that have started and not ended. */
        private final int[] openPeriodCounts;

        private int rowIndex;

        Replay(SiteState state, IncidentConsumer incidents, List<Row> rows) {
            this.state = state;
            this.incidents = incidents;
            this.rows = rows;
            openPeriodCounts = new int[state.site().robotCount()];
        }

        void start() {
            for (;
                    rowIndex < rows.size()
                            && rows.get(rowIndex).second() < state.model().getStartSeconds();
                    rowIndex++) {
                Row row = rows.get(rowIndex);
                if (row.kind() >= WORK_START) {
                    openPeriodCounts[row.robotIndex() - state.site().firstRobot()] += row.kind() == WORK_START ? 1 : -1;
                }
            }
            state.timeline()
                    .scheduleAction(
                            0,
                            () -> IntStream.range(0, openPeriodCounts.length)
                                    .filter(robot -> openPeriodCounts[robot] <= 0)
                                    .forEach(robot -> state.robots().changePause(robot, true)));
            scheduleNextRow();
        }

        private void scheduleNextRow() {
            if (rowIndex < rows.size()) {
                Row row = rows.get(rowIndex++);
                state.timeline()
                        .scheduleActionAt((double) (row.second() - state.model().getStartSeconds()), () -> {
                            applyRow(row.robotIndex() - state.site().firstRobot(), row.kind());
                            scheduleNextRow();
                        });
            }
        }

        private void applyRow(int robot, int kind) {
            if (kind < WORK_START) {
                incidents.accept(robot, kind);
            } else if (kind == WORK_START ? ++openPeriodCounts[robot] == 1 : --openPeriodCounts[robot] == 0) {
                state.robots().changePause(robot, kind == WORK_END);
            }
        }
    }
}
