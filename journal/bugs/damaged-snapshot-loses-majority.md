# A flipped bit in the leader's snapshot cost the majority

**Found by** a model tester of the operations part.

**Symptom.** When a replaced disk requested the snapshot, the leader exited, and its restart discarded its log.

**Cause.** Snapshots were verified only at a start and at a download, and a failure ended the process although the applied state
was intact.

**Fix.** A running replica replaces a snapshot that it cannot read with a new one, and verifies it every 10 minutes.

**Test.** `StorageFailureTest.leaderReplacesADamagedSnapshotForAnEmptyDisk` and `idleReplicaRepairsADamagedSnapshot`.

**Cost.** One read of each snapshot per 10 minutes.
