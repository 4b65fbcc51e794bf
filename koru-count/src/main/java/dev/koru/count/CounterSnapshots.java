package dev.koru.count;

import com.google.protobuf.ByteString;
import dev.koru.count.proto.CountUpdate;
import dev.koru.count.proto.CounterSnapshot;
import dev.koru.count.proto.ReleasedSnapshot;

/** Parses every stored version of a {@link PartitionCounter}'s snapshot. */
final class CounterSnapshots {
    static final int FORMAT_VERSION = 3;
    private static final int RELEASED_FORMAT_VERSION = 2;
    private static final String SUBJECT = "counter snapshot";

    private CounterSnapshots() {}

    static CounterSnapshot parseSnapshot(byte[] bytes) {
        ByteString encoded = ByteString.copyFrom(bytes);
        CounterSnapshot snapshot = StoredFormat.parseMessage(SUBJECT, CounterSnapshot.parser(), encoded);
        if (snapshot.getFormatVersion() == RELEASED_FORMAT_VERSION) {
            return convertSnapshot(StoredFormat.parseMessage(SUBJECT, ReleasedSnapshot.parser(), encoded));
        }
        StoredFormat.checkVersion(SUBJECT, snapshot.getFormatVersion(), FORMAT_VERSION);
        return snapshot;
    }

    private static CounterSnapshot convertSnapshot(ReleasedSnapshot released) {
        CounterSnapshot.Builder snapshot = CounterSnapshot.newBuilder()
                .setCounts(CountUpdate.newBuilder()
                        .setFormatVersion(FleetCounts.FORMAT_VERSION)
                        .setTimeMillis(released.getNowMillis()));
        for (ReleasedSnapshot.Cohort cohort : released.getCohortsList()) {
            CounterSnapshot.Cohort.Builder converted = CounterSnapshot.Cohort.newBuilder()
                    .setId(cohort.getId())
                    .setLastSilenceMillis(TrackedRobot.NEVER)
                    .setClosedDays(cohort.getClosedDays())
                    .addAllOpenDay(DayRecorder.convertOpenDay(cohort));
            cohort.getRobotsList()
                    .forEach(robot -> converted.addRobots(CounterSnapshot.Robot.newBuilder()
                            .setId(robot.getId())
                            .setLastSummaryMillis(TrackedRobot.NEVER)
                            .setLastArrivalMillis(TrackedRobot.NEVER)));
            snapshot.addCohorts(converted);
        }
        return snapshot.build();
    }
}
