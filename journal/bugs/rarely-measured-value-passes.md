# A rarely measured value passed a stage untested

**Found by** a model reviewer, from the code.

**Symptom.** A value that each robot measures once a day was 50 times worse on the candidate. Stage 1 passed without a notice.

**Cause.** The ranks need about five values per cohort. A metric with fewer passed at the timeout.

**Fix.** An early stage waits for ten values in each arm, in the tasks that send the metric, unless those would take over 48 h at the rate so far.
It then compares the median canary with the worst control. Beyond the limit it probes, and holds until the values are within the limit.

**Test.** `UntestedStageTest.waitsForAValueThatIsRarelyMeasured`.

**Cost.** Such a stage takes as long as its canaries need for ten values. So few values show only a large change.
