# The override ignored a gateway that had seen a lost rollback

**Found by** a model tester of the operator part.

**Symptom.** With one controller frozen, one lost and one back from an old image, the override elected a leader without a saved
rollback, and robots returned to the model.

**Cause.** The check refused only if the outdated replicas that answered were a majority, so a silent controller counted as
current.

**Fix.** The override is refused unless a voter that answered has the latest stamp of any heartbeat. That stamp also goes to the
replicas, which then support no candidate without it. Counting silent controllers as outdated would instead refuse the ordinary
case of one lost and one lagging node. Partitions have no witness besides their replicas, whose logs the election compares.

**Test.** `ReplicaRepairsTest.overrideIsRefusedIfTheOnlyDiskThatAnswersLacksAWitnessedDecision` and
`RestartRuleTest.overrideElectsNoLeaderWithoutTheWitnessedEntry`.
