# A controller that missed its own removal rolled back a promoted model

**Found by** a model tester of the core part.

**Symptom.** It was cut off in stage 1, removed, and kept running. After the watch had ended, an ingest node paused for 4 s, and the controller ordered a rollback from its old stage.

**Cause.** No leader sends a removed controller its removal, and nodes kept sending it counts. After a pause, a node reported that it reached no leader, which lets an outdated follower act. A follower also forgot within a second that it was outdated.

**Fix.** A heartbeat says whether the sender's view lists the receiver, and a replica that a later view omits sends no order. A node's own pause does not count as time without a leader.
A follower stays outdated until it catches up or gets counts that no leader gets. The connection is not closed, because a removed voter can still become the leader.

**Test.** `IsolatedReplicaTest.controllerThatMissedItsRemovalSendsNoOrder` and `pauseOfAnIngestNodeDoesNotMakeAnOutdatedFollowerAct`.

**Cost.** One heartbeat field, which earlier releases ignore.
