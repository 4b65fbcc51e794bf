# A cut-off follower turned one cohort's rollback into that of the fleet

**Found by** a model tester of the core part.

**Symptom.** A follower was cut off in stage 1, and the majority promoted. When the first canary crashed, the follower's order rolled back every cohort.

**Cause.** A follower acted on its alarms after any length of leader silence, with the stage that it had last seen.

**Fix.** Nodes report in their heartbeats whether they reach a leader. After 5 s of silence, a follower does not act while such a node has a later view. It acts again once no node reaches a leader.

**Test.** `IsolatedReplicaTest.outdatedFollowerActsOnlyOnceTheMajorityIsLost`.

**Cost.** A new heartbeat field, which nodes of the second release do not send. A follower that is outdated when the majority is lost still judges its old stage.
