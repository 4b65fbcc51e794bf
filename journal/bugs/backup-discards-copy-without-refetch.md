# A backup deleted a damaged model file, and nothing fetched it again

**Found by** a model tester of the operations part.

**Symptom.** The leader still lacked the file after 45 s, without a warning.

**Cause.** Only the reads of the model service started a repair.

**Fix.** After a failed read, the backup asks the model service of every controller, including its own, which starts the repair.
The status warns until it is done.

**Test.** `ClusterServiceTest.backupFileNeedsAMajorityButNoCopyOnTheLeader`.
