# A canary returned to a flooding model again and again

**Found by** a model tester of the gate's fixes. [The probe of a shock in one canary](shock-in-an-early-canary.md) caused it, and no release had it.

**Symptom.** With x300 takeovers in the only canary of 1,000 robots, the rollback took a median of 41 minutes and 720 excess incidents, in 30 trials. `2b70d7d2` took 11 s and 16.

**Cause.** The rise now starts a probe. Its reversal gave up when the flood returned with the candidate, because the debounce hides a flood's events. Random periods then exposed the robots to it many times.

**Fix.** A flood of six or more robots that returns with the candidate and outlasts the washout rolls back, unless a cohort of the site floods on the old model. For its first minute on the old model, the reversal ignores such a flood, which the robots have brought along.
The same trials take 6 minutes and 172 incidents.

**Test.** `CanaryDetectorTest.rollsBackAFloodThatReturnsWithTheCandidate`.

**Remains.** The one return lasts about 100 s, which is the cost of telling the model from a shock. In 9 of the 30 trials the random periods still decided.
