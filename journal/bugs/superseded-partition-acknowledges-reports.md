# Gateways sent reports to the superseded majority of a partition

**Found by** a model tester of the operations part.

**Symptom.** Two replicas returned while the recovered one restarted, elected a leader, and acknowledged reports that their rejoin
then discarded.

**Cause.** A partition client accepted any replica that answered as the leader.

**Fix.** The topology carries the generation of each partition's last recovery, and every request names it as its minimum.
The gate ignores the counts of earlier generations.

**Test.** `GatewayGenerationTest.requiresTheGenerationOfARecoveredPartition` and `PartitionRecoveriesTest`.

**Cost.** A field of feature level 3. It takes effect once the controllers have saved the recovery. A later recovery from an empty
disk needs a clock that is not behind the earlier one.
