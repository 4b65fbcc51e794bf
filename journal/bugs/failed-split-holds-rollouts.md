# After a failed split, every rollout held on stale data

**Found by** a model tester of the core part.

**Symptom.** `cluster split` failed because a node was down. From then on, no stage passed and no watch ended.

**Cause.** The empty partitions that the split had prepared published counts without a watermark. The data's age was that of the oldest partition that had ever published.

**Fix.** `PartitionTracker` takes the age of the topology's partitions only.

**Test.** `GateRunnerTest.ignoresTheAgeOfAPartitionThatAFailedSplitLeft`.
