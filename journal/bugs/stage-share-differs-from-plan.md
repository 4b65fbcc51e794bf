# A 50% stage drew a third of the fleet

**Found by** a model tester of the gate part.

**Symptom.** It drew 103 of 300 cohorts, where the plan said 150.

**Cause.** Shares near a half became pairs within sites, and an odd cohort joined a pair.

**Fix.** `Draw.drawCount` cuts exactly as many blocks as the count needs, and pairs odd cohorts across sites.

**Test.** `StageDrawTest.drawsThePlannedCountAtAnyShare`.

**Cost.** The default third stage has 50% of the cohorts instead of up to 55%.
