# A `preload` hook that waited for a safe point counted as a crash

**Found by** a model tester of the clients part.

**Symptom.** The manual said to wait there, but a wait of 20 s rolled back a good model.

**Cause.** `preload` had the 15 s timeout of a revert, and no exit code for "not yet".

**Fix.** Its timeout is `load_timeout_seconds`, as for an attached control process, and exit code 75 repeats it. A withdrawn preload is
killed, so that it cannot delay the next one.

**Test.** `HookSwitchTest.preloadThatWaitsForASafePointIsNoFailure`, `withdrawnPreloadDoesNotDelayTheNextOne`.

**Cost.** A hung `preload` is a failure after 10 minutes by default. The known-good model runs meanwhile.
