# The only controller with counts did not roll back

**Found by** a model tester of the fixes to decisions. The bug came with the fix of [stale-follower-widens-rollback](stale-follower-widens-rollback.md), and was in no release.

**Symptom.** A link failed between two controllers on one side, and the third with the ingest node on the other. The gateway reached both sides. Every robot crashed twice on the promoted model, and nothing was rolled back.

**Cause.** The gateway's heartbeats told the follower that a leader had moved on, so the follower stopped acting. The leader had no counts, and could not transfer the leadership across the cut.

**Fix.** A follower acts on its alarms while it receives counts from a node that reaches no leader.

**Test.** `IsolatedReplicaTest.outdatedFollowerActsOnCountsThatTheLeaderDoesNotReceive`.

**Cost.** If the majority changes the stage during such a cut, the follower judges the earlier stage, and can roll back more cohorts than the leader would.
