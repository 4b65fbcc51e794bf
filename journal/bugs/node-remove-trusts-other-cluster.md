# `node remove` reported success for a node of another cluster

**Found by** a model tester of the recovery fixes, from the code.

**Symptom.** The profile named one cluster, and the cluster directory was that of another. The command printed "Removed node" for a node that only the second had, which stayed a member.

**Cause.** A node that `cluster.yaml` lists and the cluster lacks counted as removed by an interrupted command, whichever cluster the file described.

**Fix.** The cluster ids must match too.

**Test.** `ClusterCommandsIT.nodeCommandsCanBeRepeatedAfterTheClusterHasSavedThem`.
