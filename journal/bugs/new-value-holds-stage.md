# A value that only one arm sent held a good model for ever

**Found by** a model tester of the gate's fixes. [The wait for rare values](rarely-measured-value-passes.md) caused it, and no release had it.

**Symptom.** The candidate sent a measured value that the old model did not, or the canaries lacked a sensor that other robots of their task had.
Stage 1 held with "More data is needed" until an override.

**Cause.** The stage estimated its wait for ten values in each arm from the rate of both arms together. One arm's values kept that estimate short.

**Fix.** The stage stops waiting for an arm that has under ten values where the other arm's rate predicts 50. Canaries that stop sending a value still hold it as `metric_missing`.

**Test.** `UntestedStageTest.doesNotWaitForAValueThatOneArmNeverSends`.
