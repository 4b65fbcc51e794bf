# The status named no command for a partition without a majority

**Found by** a model tester of the operator part.

**Symptom.** It said only that the partition had no reachable leader.

**Cause.** Only the controllers' warning had the advice.

**Fix.** It names `cluster recover --partitions` while at most half of the replicas answer with a log.

**Test.** `LostNodeTest.statusPrintsTheCommandThatRecoversAPartitionWithoutAMajority`.
