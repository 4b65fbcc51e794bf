# Exports omitted a partition after a restore

**Found by** a model tester of the operator part.

**How it showed.** After the restore of a backup from before a split, an export had 460 of 620 reports and exited with 0.

**Cause.** The controller asked only the partitions of the restored topology, and the parent answered although it knew of its child.

**Fix.** Each answer of a partition carries its partition count. Exports, sums and totals fail, naming `cluster split`, if that or a heartbeat exceeds the topology.

**Test.** `ReportServiceTest.noQueryOmitsAPartitionThatTheTopologyLacks`, `RestoreTest.splitAttachesPartitionsThatTheBackupLacks`.

**Cost.** No report query works between such a restore and the split.
