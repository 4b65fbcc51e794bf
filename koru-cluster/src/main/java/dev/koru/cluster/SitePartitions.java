package dev.koru.cluster;

/** Maps sites to partitions without the inventory, so a resent block reaches the same partition even after a restore. */
public final class SitePartitions {
    private SitePartitions() {}

    public static int getPartitionId(int siteId, int partitionCount) {
        return siteId % partitionCount;
    }
}
