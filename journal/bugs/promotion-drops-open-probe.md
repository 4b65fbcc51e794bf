# Without a watch, the promotion discarded an open probe

**Found by** a model tester of the core part.

**Symptom.** With `watch_seconds: 0`, a probe had taken a site off the candidate. The promotion returned it to the model, without a decision or a page.

**Cause.** The promotion cleared the arms and the gate's records. Only the end of a watch ended probes.

**Fix.** A promotion without a watch ends every probe as undecided, and leaves the cohorts of an at least sixfold rise on the old model. Holding the stage instead could last for ever, because a large fleet always has some local probe.

**Test.** `ProbesTest.promotionWithoutAWatchLeavesTheCohortsOfAnOpenProbeOnTheOldModel`.

**Cost.** Such cohorts need `rollout retry` if the model was not the cause.
