# A short flood in one canary rolled back a good model

**Found by** a model tester of the gate's fixes, with `koru gate evaluate`. [The reversal of a flood](reversal-repeats-flood.md) caused it, and release `8cbf5586` has it.

**Symptom.** A canary of stage 2 had 400 safety stops per robot-hour for 20 s, on both models. That rolled back 17 of 60 good models.

**Cause.** A flood that ended with the probe's switch counted as harm. A probe starts 5 to 20 s after the onset, which is just when a short shock ends.

**Fix.** A rollback needs two coincidences with switches. Unless the flood began within a minute of the switch to the candidate, the cohort waits on the old model for a random time, and returns until the flood does.
The return lasts for the model's age at the first flood, so a leak still shows. A flood late in the return must occur a third time, after a wait in which a periodic shock would show on the old model.
An alarm whose scope has further canaries without the rise now also waits for the probe.

| 1,000 robots, tuning seed | `8cbf5586` | Fixed |
|---|---|---|
| False rollbacks in 60 after the shock above | 17 | 0 |
| Median excess incidents in 50 trials: x300 from the switch | 22 | 21 |
| x300 after 2 minutes | 20 | 27 |
| x1,000 after 2 minutes | 26 | 39 |
| In 30 trials: 1,800 an hour from an age of 3 minutes | 36 | 77 |
| 1,000 an hour, with switches over 20 s | 170 | 134 |

**Test.** `FloodReversalTest`: short and periodic shocks, floods that build up, slow switches, and the unchanged limit of 30 s on the candidate in all.

**Cost.** A canary whose flood begins later than its first minute gets the candidate again for some seconds, and its rollback is saved about 7 minutes later. The robots leave the candidate as early as before.
A flood that needs time to build up occurs three times. After a shock, the probe can hold the stage for as long as the canary had run the candidate, up to 2 h.

## What failed

| Version | Result | Change |
|---|---|---|
| The return counted from the last robot's switch | With switches over 20 s, 2,617 excess incidents instead of 170: the debounce had passed its only events before, so random periods decided | Only a declared warm-up is excused |
| A return waited for an age of up to 30 minutes | A flood at an age of 40 minutes was cleared in 5 of 5 trials, and took hours to be probed again | 2 h |
| Quiet times from 4 minutes, and twice the return's length after it | Shocks every 290 and 600 s rolled back 2 and 1 of 21 | From 5.5 minutes, and the time between the two floods |
| Any two bursts in four minutes were a lasting flood | Periodic shocks left the canary on the old model in up to 21 of 21 | Each minute needs events |

Returning only a few robots was not built: a cohort's robots share one assignment.

**Remains.** A shock that begins in a canary's first minute and ends within about 30 s has both coincidences. `RateRuleTest` requires the rollback of such harm within 5 s.
`FloodReversalTest.keepsAGoodModelAfterAShortShockInItsFirstMinute` is an expected failure. A shock that repeats every 6 to 9 minutes can meet the first return:
periods of 380, 420 and 480 s rolled back 6, 8 and 3 of 21 good models. `keepsAGoodModelThroughShocksEverySevenMinutes` is that expected failure.
