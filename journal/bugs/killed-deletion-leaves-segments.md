# A departed replica that was killed during its deletion kept its segments for good

**Found by** a model tester of the storage part, from the code.

**How it showed.** In a simulated cluster, the files stayed after the restart, beyond any retention.

**Cause.** The log was deleted first, and a node finds its replicas by their logs.

**Fix.** The segments are deleted before the log, and again after it.

**Test.** `ReplicaRecoveryTest.departedNodeThatIsKilledWhileItDeletesItsFilesLeavesNoSegment`.

**Cost.** None.
