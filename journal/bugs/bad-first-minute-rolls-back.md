# A model that is worse only for its first minute is rolled back (open)

**Found by** the project's own measurements.

**Symptom.** All incidents rise tenfold for a minute after each robot's switch, and the release declares no warm-up. At 2,000 robots, 20 of 20 trials had a rollback.

**Cause.** The gate must revert wide, gross harm within 30 s. Until the minute ends, such a model sends the same reports as one that stays bad.

**Why it remains.** A probe before the rollback [tells them apart for one canary](shock-in-an-early-canary.md), unless it floods: that would [expose its robots to a lasting flood again](reversal-repeats-flood.md). It was not tried for a whole stage. A release avoids the rollback by declaring `warm_up_seconds`.

No rule can keep a model that floods for 55 s and take one that keeps flooding off the robots within 30 s. For 55 s after any switch their reports have the same distribution, so only
a longer exposure separates them. [Short returns at random times](short-flood-rolls-back-canary.md) do not help, because both models flood in each.

**Test.** `GateKnownIssuesTest.undeclaredBadFirstMinuteRollsBackAtMostOnePercent` and `FloodReversalTest.keepsAGoodModelThatFloodsForAnUndeclaredFirstMinute`, both expected failures.
