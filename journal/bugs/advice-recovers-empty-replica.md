# The status advised recovering an empty replica while a running node had the partition

**Found by** a model tester of the operator's part.

**Symptom.** Two of five nodes were lost, with the majority of a partition. `node remove` and `node replace` moved the only survivor's replica to another node too.
The status called all replicas empty, and its advice lost every acknowledged report of the partition.

**Cause.** The status asked only the nodes to which a partition is assigned. A replica stays on its former node until the assigned ones have copied it, which needs a leader.

**Fix.** For a partition without a leader, the status asks every ingest node, including removed ones that still run. The advice names the node with the most recent log.

**Rejected.** A placement that spares survivors. The log cannot know which nodes run, and a removed node can be the survivor too.

**Test.** `LostNodeTest.statusNamesTheSurvivorOfAPartitionThatIsNoLongerAssignedToIt`.

**Cost.** While a partition has no leader, an unreachable node can delay the status by another second.
