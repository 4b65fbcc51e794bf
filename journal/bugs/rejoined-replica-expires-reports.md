# A rejoined replica expired all reports since a recovery

**Found by** a model tester of the operations part.

**How it showed.** After a recovery from an empty disk, a returning node rejoined and became the leader. All 506 reports of the last minute were deleted.

**Cause.** It kept the log clock of its discarded log, which was more than the retention ahead.

**Fix.** A replica's clock starts anew whenever the applied generation changes.

**Test.** `ReplicaRecoveryTest.rejoinedReplicaLeadsWithTheClockOfTheNewGeneration`.

**Cost.** None.
