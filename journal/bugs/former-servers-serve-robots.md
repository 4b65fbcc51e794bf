# Old servers that returned after a rebuild served robots from their old state

**Found by** a model tester of the operations part, from the code.

**Symptom.** A robot that had never reached the rebuilt cluster took them for current, and got none of its recalls.

**Cause.** Only robots could tell the old servers of the new generation.

**Fix.** The rebuild records the former nodes, and the leader sends them its announcement for 30 days. Their gateways then follow the new controllers, also where a name has moved to
another address. It does so only while a robot is connected, because a rehearsal beside a live cluster must not take that over ([restores](../restores.md)).

**Still open** where the new leader cannot reach them. Servers and robots that hear nothing of the rebuild are in the same state as if there had been none.

**Test.** `FormerNodesTest`, whose test of the open case is expected to fail.

**Cost.** A state field of feature level 4, so a rebuild from an earlier backup lacks the fix. One connection attempt per former node every 2 s.
