# `node rejoin` succeeded without an effect

**Found by** a model tester of the operator part.

**Symptom.** While the restored node was starting, both commands exited with 0, and the cluster continued with one voter.

**Cause.** The order carried the highest generation among the nodes that had answered, which was still the old one.

**Fix.** The request fails as unavailable, which the CLI retries, while a node that shares a group with the target is loading. It
also fails if such a node is silent and nothing would be discarded.

**Test.** `ReplicaRepairsTest.rejoinIsRefusedUntilTheRestoredNodeHasLoadedItsLog`.

**Cost.** Repeating a completed rejoin exits with 6 while another node is down.
