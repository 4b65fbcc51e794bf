# No rollback while every controller lacked another partition

**Found by** a model tester of the fixes to decisions, from the code.

**Symptom.** The leader lacked one partition's counts, and each follower those of another. Harm in the first was not rolled back.

**Cause.** The leadership moves only to a follower that lacks fewer partitions, and a follower with a leader did not act.

**Fix.** A follower acts on its alarms while it receives counts from a node that reaches no leader, whether or not it has a leader itself.

**Test.** `IsolatedReplicaTest.followerActsOnCountsThatItsLeaderDoesNotReceive`.

**Cost.** For 3 s after such a report, the followers' alarms add to the false rollbacks. Harm that needs a probe still waits for a leader with the counts.
