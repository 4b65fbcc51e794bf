# A failed read of a rollout's progress resolved the recall alert

**Found by** a model reviewer, from the code.

**Symptom.** After a controller's restart, `koru_recall_unreverted_robots` was 0 if the progress of a recalled model's rollout could not be read.

**Cause.** An unread rollout counted as one whose own gauge covers the robots.

**Fix.** The gauge is then omitted, and the recording rule keeps its last value.

**Test.** `UnrevertedGaugeTest.omitsTheRecallGaugeIfTheProgressOfItsRolloutsIsUnknown`.
