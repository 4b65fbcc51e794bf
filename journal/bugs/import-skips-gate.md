# An import put an ungated model on the fleet

**Found by** a model tester of the API part.

**Symptom.** An operator token imported one robot with a new hardware revision, gave it a baseline, and imported
the fleet under that revision. 401 robots had the model without a rollout. Retiring all robots, a baseline after a recall, and a
new import did the same. So did many small imports into a canary cohort.

**Cause.** `RolloutRules.checkImport` looked only at the models of active rollouts, and at one import at a time.
`checkBaseline` exempted empty cohorts.

**Fix.** `ImportExposure` compares the states before and after a trial of the import. Switching more than the routine number of robots to any
model needs an override token, unless most of the fleet has that model. Moves into canaries are summed from the inventory's
departures since the stage began. A baseline counts retired robots in their last cohort.

A limit on the stage's share of robots was rejected: stages draw cohorts, so an uneven draw would have refused every later move.
Small imports into a cohort with a baseline or a promoted model are not summed, because hardware upgrades look the same.

**Test.** `RolloutRulesTest`, and the random histories of `TokenHistoryTest`.
