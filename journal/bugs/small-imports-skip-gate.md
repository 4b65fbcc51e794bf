# Repeated small imports spread a model without the gate

**Found by** a model tester of the reports part. Its siblings were found by a model reviewer, from the code.

**Symptom.** An operator token gave one new robot a baseline, and moved the fleet to its hardware revision in ten imports of 10% each. The robots got that model without a rollout. Three siblings did the same: many small baselines for moved robots; importing robots that do not exist, which made the baseline the exempt "model of most of the fleet"; and moving the fleet into a cohort that has the baseline as its fallback, followed by a rollback.

**Cause.** The policy judged each request alone, before it was saved, and took every row of the inventory for a robot.

**Fix.** `ModelSpread`, in the state machine, keeps for each model the net number of robots that the imports and baselines of operator tokens have given it, as the known-good model or as a baseline among the fallbacks. Robots that such a token added count, for the majority too, only once they have enrolled.

| Option | Why not |
|---|---|
| Sum all moves | A fleet with a model per task would reach the limit by rotating robots. The net sum stays level |
| Sum over a day | Only slows the spread |
| Derive the sum from the departures | They lack the model that a robot left, and an emptied cohort gets a new history |
| Count enrolled robots only | Leaves a fleet unprotected whose keys were never recorded |

**Test.** `RolloutRulesTest`, and the random histories of `SpreadHistoryTest`.

**Cost.** Needs feature level 4. A net move to a minority model of over 100 robots (or 10% of the fleet) and 10% of that model's robots needs an admin once, or the model's next rollout. A promoted model is not counted while it is only a fallback, because cohorts differ in those after every partial rollout.
