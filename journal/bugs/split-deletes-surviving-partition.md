# A split deleted a partition that had survived a recovery

**Found by** a model tester of the leads part.

**How it showed.** The controllers and partition 0 lost their data and were restored from before a split. Repeating the split deleted all three healthy replicas of partition 1, with 148 acknowledged reports.

**Cause.** Only the parents were asked whether a split had happened. The recovered parent had forgotten it, so the split took a new generation, and replicas of an older generation were assumed to be empty.

**Fix.** A replica is deleted as abandoned only if its snapshot, log and segment directory hold nothing. Ingest nodes report their stored partitions in their heartbeats. The split reattaches those, and until then the status warns and report queries fail.

**Test.** `ReplicaRecoveryTest.replicaWithDataSurvivesAnotherAttemptAtItsSplit`, `RestoreTest.splitAttachesPartitionsThatTheBackupLacks`.

**Cost.** On controllers that were ever restored, a new split needs a heartbeat of this release from every ingest node.
