package dev.koru.protocol;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.FleetTable;

/** Hashes of a cohort's site, hardware revision and task. Unlike its id, a key is the same after a restore. Robots store keys. */
public final class CohortKeys {
    private static final int FNV_OFFSET_BASIS = 0x811c9dc5;
    private static final int FNV_PRIME = 0x01000193;

    /** A byte that UTF-8 never contains. */
    private static final int SEPARATOR = 0xff;

    private CohortKeys() {}

    public static int computeKey(FleetTable table, int cohortId) {
        FleetTable.Cohort cohort = table.getCohorts(cohortId);
        int hash = hashName(FNV_OFFSET_BASIS, table.getSites(cohort.getSiteId()).getNameBytes());
        return hashName(hashName(hash, cohort.getHardwareRevisionBytes()), cohort.getTaskBytes());
    }

    private static int hashName(int initialHash, ByteString name) {
        int hash = initialHash;
        for (int index = 0; index < name.size(); index++) {
            hash = (hash ^ Byte.toUnsignedInt(name.byteAt(index))) * FNV_PRIME;
        }
        return (hash ^ SEPARATOR) * FNV_PRIME;
    }
}
