# A node with an empty disk never found replaced controllers

**Found by** a model tester of the storage part.

**Symptom.** After all three first controllers were replaced, an erased gateway stayed unreachable.

**Cause.** The current topology was only in its data directory, and no controller contacted a silent node.

**Fix.** Every 2 s, the leader sends the topology to each listed node that has no controller and sends no heartbeat.

**Test.** `LostNodeTest.gatewayWithAnEmptyDiskFindsTheReplacementsOfAllItsControllers`.

**Cost.** Nodes without the controller role listen on their base port plus 4.
