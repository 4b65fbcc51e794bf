# `node rejoin` missed a partition that was recovered on an unassigned node

**Found by** a model tester of the operator's tools, from the code.

**Symptom.** The assigned replicas halted, and the command failed with "no node has the generation for which node ... has halted". The partition stayed on one node.

**Cause.** It asked only the assigned replicas for their generation.

**Fix.** For the partitions that have halted on the node, it also asks the other ingest nodes.

**Test.** `LostNodeTest.replicasRejoinAPartitionThatWasRecoveredOnAnUnassignedNode`.
