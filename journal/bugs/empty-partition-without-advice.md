# The status named no command for a partition with only empty replicas

**Found by** a model tester of the operator's part.

**Symptom.** After a restore on three empty disks, it said only that the partition had no leader.

**Cause.** The advice needed a surviving replica.

**Fix.** It names `cluster recover --partitions` if every replica answers as empty, and first asks for a removed node that has the data.

**Test.** `LostNodeTest.statusPrintsTheCommandThatRecoversAPartitionWithOnlyEmptyReplicas`.
