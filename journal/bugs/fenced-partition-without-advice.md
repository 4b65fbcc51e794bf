# A partition whose recovered replica was lost stayed down without advice

**Found by** a model tester of the recovery fixes.

**Symptom.** The earlier majority returned and was rightly ignored, but the status named no command. A second `cluster recover` on a
machine with a slower clock succeeded and changed nothing.

**Cause.** The status gave advice only for halted replicas, and these had never met the recovered one. The new generation ignored the
topology's `recovered_generation`.

**Fix.** The status compares the replicas' generations with the topology's, and a recovery exceeds the one in the node's cached topology.
A late report of an earlier recovery no longer lowers it (a log rule of feature level 3).

**Test.** `LostNodeTest.statusPrintsTheCommandThatRecoversAPartitionWhoseRecoveredReplicaIsLost`,
`ClusterDirectoryTest.partitionRecoveryExceedsTheGenerationOfOneOnAFasterClock` and `PartitionRecoveriesTest`.
