# One chance takeover held the tutorial's good model for hours

**Found by** a model, while it examined a failure of the tutorial's check.

**Symptom.** If the robots had reported a takeover before the start, the plan of `picker-v2` certified takeovers and expected 18 h, where
the tutorial promises a minute. 7ed38c35 did the same (one run each, with the slip rate raised twentyfold).

**Cause.** The example's items slipped with any model, about once in three minutes in the fleet. The gate is right to certify a
metric that has a history.

**Fix.** The example drops items only for a wrong force, and the tutorial says what a history would change.

**Test.** `.ci/checks/tutorial`, which met the bug only by chance. No test forces a slip, since there is none any more.
