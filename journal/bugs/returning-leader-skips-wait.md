# A returning leader could advance before its rules had read the counts

**Found by** a model tester of the core part, from the code.

**Symptom.** A replica that had led before advanced in its first decision. A new leader waits until the data has been fresh for 3 s.

**Cause.** Only the leader tracks since when the data has been fresh, and it kept that time as a follower.

**Fix.** A replica that has made no decision for 3 s forgets it.

**Test.** `RestartedHoldsTest.leaderThatReturnsReadsTheCountsForThreeSecondsBeforeItAdvances`.
