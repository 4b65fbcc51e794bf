# A forced recovery on a slow clock kept the active rollouts

**Found by** a model tester of the operations part.

**Symptom.** With the survivor's clock 10 minutes behind, the rollout kept running although the partition may have lost evidence.

**Cause.** The rule compared the rollout's start, on the leader's clock, with the generation, on the survivor's.

**Fix.** A newly recorded generation rolls back every active rollout of the partition, without a comparison of clocks.

**Test.** `PartitionRecoveriesTest`.

**Cost.** A log rule of feature level 3. A rollout that starts between the recovered partition's election and its first update is
rolled back too.
