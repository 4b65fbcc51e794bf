# A recall returned a robot to its installed model

**Found by** a model tester of the decisions part. After the confirmed recall of a cohort's only model, a robot ran an installed
model that no decision allowed.

**Cause.** The previous slot was usable whether or not the cohort's history had it.

**Fix.** A directive with a known-good model marks a spare slot as unlisted if it is the installed model, was demoted by a probe,
or is absent from a complete list of fallbacks. The slot is kept, so that a directive can still name it. Four existing tests
published promotions without the fallbacks that a controller sends; they now list them.

**Test.** `CohortHistoryTest`, which also checks random moves, promotions, rollbacks and recalls.
