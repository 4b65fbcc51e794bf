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

**Remains.** A hook that misses most deadlines of both models, and declines with the code of its failures, gives the same results for a good and a failing model.
`HookSwitchTest.thirdLateFailureInARowCountsIfTheHookMissesEveryDeadline` is the expected failure.
