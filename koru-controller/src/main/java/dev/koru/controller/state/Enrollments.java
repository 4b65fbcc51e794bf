package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.proto.AccessState;
import dev.koru.controller.proto.AuditRecord;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.CommandOrBuilder;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.EnrollmentPage;
import dev.koru.controller.proto.Operation;
import dev.koru.protocol.wire.FleetTable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The key with which each robot is enrolled, stored as the first 64 bits of its SHA-256 digest. */
public final class Enrollments {
    /** Precedes the digest of the key in the audit record of an enrollment. */
    public static final String DETAIL_PREFIX = "public key SHA-256 ";

    public static final String RESET_ACTION = "robot.reset_enrollment";

    private static final Set<String> KEY_ACTIONS = Set.of(AuditLog.ENROLL_ACTION, RESET_ACTION);
    private static final int PAGE_SIZE = 1024;
    /** The robot has never enrolled, or did so before keys were recorded. */
    private static final long UNKNOWN_KEY = 0;
    /** An admin has withdrawn the robot's key. */
    private static final long WITHDRAWN_KEY = 1;

    private Enrollments() {}

    public static long toFingerprint(String keyDigest) {
        return HexFormat.fromHexDigitsToLong(keyDigest, 0, 2 * Long.BYTES);
    }

    public static boolean isEnrolled(ControllerStateOrBuilder state, int robotId) {
        long fingerprint = getFingerprint(state.getAccess(), robotId);
        return fingerprint != UNKNOWN_KEY && fingerprint != WITHDRAWN_KEY;
    }

    /**
     * Returns whether {@code state} shows that no robot of {@code cohortIds} has ever enrolled. It cannot show that after a
     * restore, once audit records of feature level 1 may have expired, or for a simulated fleet, which never enrolls.
     */
    static boolean excludesCohorts(ControllerState state, BitSet cohortIds) {
        FleetTable table = state.getInventory().getTable();
        return state.getStamp().getGeneration() == 1
                && state.getAuditPagesCount() <= AuditLog.RECENT_PAGE_COUNT
                && state.getAccess().getEnrollmentPagesCount() > 0
                && IntStream.range(0, table.getRobotNamesCount())
                        .filter(robotId -> getFingerprint(state.getAccess(), robotId) != UNKNOWN_KEY)
                        .map(table::getRobotCohortIds)
                        .noneMatch(cohortId -> cohortId == Cohorts.RETIRED || cohortIds.get(cohortId));
    }

    /** Like {@link #excludesCohorts}, for the cohorts to which any decision assigns {@code digest}. */
    public static boolean excludesModel(ControllerState state, String digest) {
        return excludesCohorts(state, DesiredStates.findAssignedCohorts(state, digest));
    }

    /** Returns whether the actor of {@code command} could replace a key that a restore has lost, although only an admin may replace one. */
    public static boolean mayReplaceLostKey(ControllerState state, int robotId, CommandOrBuilder command) {
        return state.getStamp().getGeneration() > 1
                && getFingerprint(state.getAccess(), robotId) == UNKNOWN_KEY
                && AccessControl.findActorToken(state, command)
                        .filter(AccessControl::isAdmin)
                        .isEmpty();
    }

    public static boolean isWithdrawn(ControllerState state, int robotId) {
        return getFingerprint(state.getAccess(), robotId) == WITHDRAWN_KEY;
    }

    /** Returns whether a certified key has not been replaced or withdrawn. */
    public static boolean isRenewable(ControllerState state, int robotId, long fingerprint) {
        long enrolled = getFingerprint(state.getAccess(), robotId);
        return enrolled == fingerprint || enrolled == UNKNOWN_KEY;
    }

    /**
     * Returns whether a certificate of that time stems from the decisions that a restore has lost, and so is later than the
     * robot's stored key. An enrollment or a reset after that restore is later still.
     */
    public static boolean wasIssuedInLostHistory(ControllerState state, int robotId, long issueMillis) {
        String robotName = state.getInventory().getTable().getRobotNames(robotId);
        boolean wasLost = false;
        long latestMillis = 0;
        long nextSequence = 1;
        for (AuditRecord record : AuditLog.streamRecords(state).toList()) {
            Operation operation = record.getOperation();
            long recordMillis = record.getOrigin().getEpochMillis();
            // A gap in the sequence stands for expired enrollments.
            wasLost &= record.getSequence() == nextSequence
                    && !(KEY_ACTIONS.contains(operation.getAction())
                            && operation.getTarget().equals(robotName));
            wasLost |= operation.getAction().equals(Generations.RECOVERY_ACTION)
                    && latestMillis < issueMillis
                    && issueMillis <= recordMillis;
            latestMillis = Math.max(latestMillis, recordMillis);
            nextSequence = record.getSequence() + 1;
        }
        return wasLost;
    }

    /** Returns the access state of {@code earlier} with the keys of {@code later}, a successor that has the same robot ids. */
    static AccessState copyKeys(ControllerState later, ControllerState earlier) {
        AccessState.Builder access = earlier.getAccess().toBuilder();
        for (int robotId = 0; robotId < earlier.getInventory().getTable().getRobotNamesCount(); robotId++) {
            long fingerprint = getFingerprint(later.getAccess(), robotId);
            if (fingerprint != getFingerprint(earlier.getAccess(), robotId)) {
                setFingerprint(access, robotId, fingerprint);
            }
        }
        return access.build();
    }

    static void enrollRobot(Transaction transaction, AccessState.Builder access, ChangeAccess.Enroll command) {
        ControllerState state = transaction.getPreviousState();
        int robotId = command.getRobotId();
        if (command.hasIssueEpochMillis()) {
            if (!isRenewable(state, robotId, command.getKeyFingerprint())
                    && !wasIssuedInLostHistory(state, robotId, command.getIssueEpochMillis())) {
                throw ApiException.conflict("the robot's key has changed meanwhile");
            }
        } else if (isEnrolled(state, robotId)
                && getFingerprint(state.getAccess(), robotId) != command.getKeyFingerprint()
                && transaction.findActorToken().filter(AccessControl::isAdmin).isEmpty()) {
            throw ApiException.conflict(
                    "robot " + Validation.quote(state.getInventory().getTable().getRobotNames(robotId))
                            + " is enrolled with another key; if that key is lost, an admin can run 'koru enrollment reset'");
        }
        setFingerprint(access, robotId, command.getKeyFingerprint());
    }

    static void withdrawKey(AccessState.Builder access, int robotId) {
        setFingerprint(access, robotId, WITHDRAWN_KEY);
    }

    /** Feature level 1 recorded the keys in the audit log only. */
    public static AccessState restoreFromAuditLog(ControllerState state) {
        Map<String, Long> fingerprints = new HashMap<>();
        AuditLog.streamRecords(state)
                .map(AuditRecord::getOperation)
                .filter(operation -> operation.getAction().equals(AuditLog.ENROLL_ACTION)
                        && operation.getDetail().startsWith(DETAIL_PREFIX))
                .forEach(operation -> fingerprints.put(
                        operation.getTarget(),
                        toFingerprint(operation.getDetail().substring(DETAIL_PREFIX.length()))));
        AccessState.Builder access = AccessState.newBuilder();
        FleetTable table = state.getInventory().getTable();
        for (int robotId = 0; robotId < table.getRobotNamesCount(); robotId++) {
            Long fingerprint = fingerprints.get(table.getRobotNames(robotId));
            if (fingerprint != null) {
                setFingerprint(access, robotId, fingerprint);
            }
        }
        return access.build();
    }

    private static long getFingerprint(AccessState access, int robotId) {
        if (robotId / PAGE_SIZE >= access.getEnrollmentPagesCount()) {
            return UNKNOWN_KEY;
        }
        EnrollmentPage page = access.getEnrollmentPages(robotId / PAGE_SIZE);
        return robotId % PAGE_SIZE < page.getKeyFingerprintsCount()
                ? page.getKeyFingerprints(robotId % PAGE_SIZE)
                : UNKNOWN_KEY;
    }

    private static void setFingerprint(AccessState.Builder access, int robotId, long fingerprint) {
        while (access.getEnrollmentPagesCount() <= robotId / PAGE_SIZE) {
            access.addEnrollmentPages(EnrollmentPage.getDefaultInstance());
        }
        EnrollmentPage.Builder page = access.getEnrollmentPages(robotId / PAGE_SIZE).toBuilder();
        while (page.getKeyFingerprintsCount() <= robotId % PAGE_SIZE) {
            page.addKeyFingerprints(UNKNOWN_KEY);
        }
        access.setEnrollmentPages(robotId / PAGE_SIZE, page.setKeyFingerprints(robotId % PAGE_SIZE, fingerprint));
    }
}
