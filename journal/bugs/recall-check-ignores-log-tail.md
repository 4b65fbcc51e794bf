# A restarted controller asked to confirm a harmless recall

**Found by** a model tester of the fixes to the API.

**Symptom.** Without a majority, the recall was refused because of cohorts that had got a baseline just before the restart.

**Cause.** `RecallCheck` read the applied state, without the end of the log, and its refusal was final.

**Fix.** It reads the state in which the order is created, and every refusal is provisional, so that clients ask the other controllers. Two blind spots have no fix. No node knows the model of a robot that has never connected, as for one that is imported after the recall; asking for `--confirm` whenever one exists would refuse most recalls of a growing fleet. And a cut-off controller cannot know of cohorts that were imported since.

**Test.** `ConfirmationTest.restartedReplicaJudgesARecallByTheEndOfItsLog`.
