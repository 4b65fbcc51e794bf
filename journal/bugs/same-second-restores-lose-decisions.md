# Restores in one second shared a generation

**Found by** a model tester of the leads part.

**Symptom.** After `cluster restore` on all controllers through a parallel shell, nodes crashed and confirmed writes disappeared.

**Cause.** The generation was the Unix second, so Raft took three different logs for one.

**Fix.** Each of N controllers uses only the generations that equal its index modulo N, and likewise each replica of a partition.
One log wins. The others halt and keep their files, and gateways return their revocations; other writes that a losing node
confirmed meanwhile exist only in those files, as after any later restore. A finer unit was rejected, because a log rule compares
partition generations with times in seconds.

**Test.** `ControllerRestoreTest.restoresInOneSecondGetDifferentGenerations` and
`GroupAdminTest.nodesNeverSelectTheSameGeneration`.

**Cost.** A generation can be N - 1 seconds ahead of the clock. Of restores within N seconds, the latest need not win.
