# After a rebuild without a history import, the watch ignored a flood

**Found by** a model tester of the controller's fixes. It was a regression of [another fix](rebuild-probes-good-model.md), and was never released.

**Symptom.** Every robot flooded on the model, and nothing happened in 90 s. Before that fix, the gate rolled back after 15 s.

**Cause.** The leader planned the watch only after four working hours, and harm that began in those became part of the history.

**Fix.** It plans after two working minutes, which show the fleet's usual rates.

**Test.** `ControllerRestoreTest.watchAfterARebuildRollsBackGrossHarmWithoutAnImportedHistory`.

**Cost.** An import must precede the plan, or the watch does not use it. Without one, harm that is present in those two minutes counts as usual.
`ControllerRestoreTest.watchAfterARebuildRollsBackGrossHarmThatPrecedesItsPlan` is the expected failure, with takeovers x30: they stay for over five minutes, and are rolled back within one if they begin after the plan. A probe still rolls back x100.
