# A model that failed to load was not rolled back if the hook also declined with that exit code

**Found by** a model tester of the fixes.

**Symptom.** An `activate` hook checked its grant deadline at once, and exited with 1 for an expired one. A model whose load failed
after 2 s with the same code was tried without end, and the rollout kept running.

**Cause.** The [fix for missed deadlines](missed-grant-deadline-counts-as-crash.md) ignored every late failure of such a hook, also of one that
never misses a deadline.

**Fix.** The agent also activates the known-good model with an equally long deadline. A hook that waits for a safe point misses the deadlines
of both models equally often, so three attempts in a row in which only the new model fails count as its failure. With independent safe points,
three given attempts of a good model look like that with a probability of at most 1 in 64, and a rollback needs a fourth on most robots of a cohort.

**Test.** `HookSwitchTest.thirdLateFailureInARowCountsIfTheFallbackMeetsItsDeadlines`.

**Cost.** One more run of `activate` in each attempt of such a hook. The gate learns of the failure about 30 s later than with exit code 75.

**Second fix.** A hook that missed most deadlines never met three in a row for the known-good model, and still hid the failure. The agent now also
counts all attempts since the new model's last success in which only the known-good model succeeded, and reports the eighth. If both models meet a deadline
with probability q, the known-good one gets the next success with probability (1 - q) / (2 - q), so a good model gets there with at most 1 in 256, however long it takes.

**Test.** `HookSwitchTest.eighthDeadlineThatOnlyTheFallbackMeetsCountsAsAFailure`. It replaces the expected failure, whose hook missed *every* deadline.
Such a hook never loads the model, good or bad, so there is no failure to report. The stage holds, because its canaries do not reach the candidate.

**Cost.** With the backoff of up to 640 s, a hook that meets one deadline in four needs about five hours. The model does not run on that robot meanwhile.
