# Measuring the gate in virtual time

## Problem

A 1% false rollback rate needs thousands of good rollouts, each several hours long on 42,000 robots. One hour is 151
million robot-seconds, but only about 420,000 incidents and state changes. The figures must also come from the production
gate, and from the same robot behavior that live runs use.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Time | One step per robot-second: 360 times more steps than events | Event-driven sites with their own random streams. A test checks that the step size does not change the events, so live runs step the same model in wall time |
| History | Poisson counts around the true rates, as in the preliminary gate study. A gate that calibrates itself would see no blocked aisles, faulty robots or drift in them | Seven simulated days through the production monitor, with all nuisance. Drift and faulty robots are redrawn daily, so history does not reveal those of the rollout |
| Cost of history (70 million events) | One per trial: a x10 trial lasts seconds | One per 50 trials. Canaries, drift and incidents still differ per trial; a bad calibration hits all 50 at once, which the binomial bound ignores |
| Trials that end without an alarm | Leaving them out of the quantiles flatters a gate that misses | They count as infinite, and such a quantile is null |

## Speed

Measured on a shared 32-core AMD EPYC virtual machine at a load average of 30 to 45, so the ratios matter more than the times.

| Attempt | Result |
|---|---|
| First version: all 310 sites, three stages held for 4 h | About 10 CPU-seconds per trial. The estimate had been 0.75 |
| Guess: cache misses, since the profile's top frames were first accesses to robot state | The same number of events on a 1,400-robot fleet took 56 s against 71 s. One monitor per group of sites was not worth building for trials; history does it because it needs no merging by time |
| Transparent huge pages | 101 s against 105 s. Dropped |
| Start a site when it gets its first canary, and hold only stage 1 | 1.9 CPU-seconds per trial. This simulates less, so `all-stages-held.yaml` keeps the long variant |

## Reproducing the preliminary study

The study's figures came from a C prototype with its own simulator. Commit 29988db has the same bets and error budget,
but scores events on arrival in one lane, which saves about 2 s. Rate 1, 150 trials per row, median / p95:

| Row | Study | 29988db |
|---|---|---|
| Fleet x2 | 7.4 / 15 min | 6.9 / 13.6 min |
| Fleet x3 | 138 / 288 s | 134 / 256 s |
| Fleet x10 | 21 / 36 s | 16 / 30 s |
| Task x2 | 47 / 132 min | 47 / 152 min |
| Task x3 | 14 / 29 min | 12 / 30 min |
| Task x10 | 99 / 210 s | 80 / 217 s |
| Cohort x3 | 3.2 / 11 h | 2.6 / 17 h |
| Cohort x10 | 20 / 63 min | 18 / 63 min |
| Good model, stages 1, 2 and 3 | 65, 24, 20 min | 54, 22, 16 min |
| Fleet x1.5 passes stage 1 | 0 of 500 | 0 of 150 |

The first 28 held trials of a good model had 2 false rollbacks, both from the silence test of a single cohort, which the
study did not have: a faulty robot's incidents cut its link again and again. With that robot quarantined (29f2612),
`good/standard.yaml` had 1 false rollback in 1,000 trials; the study reports 0.10%.

## Replay input

Of 72 rewritten forms of the example report file (separators, encodings, line endings, title rows, number formats), 35
gave the same verdict. The others were rejected with the cause, most because they change a value or a robot's name. None was misread.

## What independent trials found

| Finding | Cause | After the fix |
|---|---|---|
| 30 false rollbacks in 2,000 with stage 1 held for 24 h (3526665) | A leak in the quarantine of faulty robots | 10 in 4,000 (693feec) |
| A cohort whose robots had all crashed passed stage 1 in 1 of 100 trials | Reverted robots add no further evidence | 0 of 500 |
| A frozen cohort passed stage 1 in 4 of 500 trials (693feec) | An outage of its whole site cleared its lost state | 0 of 500 on the same seed |
| x20 on a tenth of the robots was promoted in 39 of 200 rollouts | A bug in the trials: sites that started in stage 2 missed the effect of stage 1. No alarm at all in stage 2 gave it away | 0 of 200 |

Closing the quarantine leak had a price: x20 on a tenth of the robots passed stage 1 in 8 of 100 trials before, and in 131 of 500 after.

The first tables of [the results](sequential-gate-results.md) were measured on the statistics of 693feec. Only `freeze-cohort` was measured again after
the change to the lost state, which can prolong a hold. The fix to the trials changes the random draws of `fleet-surge`.

## Live runs against virtual time

The first comparison disagreed: a median of 19 s from onset to revert in 20 live runs, against 9 s. Virtual time switches all
canaries at once, but on an overloaded machine they took about 20 s to download and activate the model. With the onset
40 s into the stage, when all canaries run it, the medians were 13.4 s and 13 s (7ccd04d).
