# Harm that escaped the watch

## Problem

Several kinds of fleet-wide harm escaped in [an earlier pass](untuned-conditions.md). I measured them again on de4b0f6, and added twelve harms that nothing had been tuned to.
Unless stated, fleets are drawn and have 2,000 robots, and the seed is 1201. The fixes were tuned on that seed, so the last column is optimistic.

| Harm | Escapes of 6 in a 48 h watch: de4b0f6 | 83cfbb5 |
|---|---|---|
| x5 after 4 h on the model; after 12 h | 1; 4 | 0; 0 |
| x20 on a tenth of the robots; x50 on a twentieth | 0; 2 | 0; 0 |
| x5 that outlasts a revert by an hour | 0 | 0 |
| Pick failures x3, from 60 per robot-hour | 1 | 0 |
| A mean with one value per robot-hour doubles: in stage 1; in the watch | 0; 0 | 0; 0 |
| The candidate shuts its robots down in order | 6 | 6 |
| New: robots freeze after 6 h on the model | 5 | 1 |
| New: one task x5 after 6 h on the model | 5 | 2 |
| New: one site x5 after 3 h on the model | 2 | 2 |
| New: throughput x0.6 after 3 h on the model | 1 | 1 |
| New: x30 on a tenth of one hardware revision | 4 | 1 |
| New: x10 in a metric with 0.005 events per robot-hour, which blocked aisles dominate | 4 | 3 |
| New: x1.6 | 1 | 1 |
| New: a ramp to x4 over a day; all metrics x2; a crash every 3 h; idle half the time; one task idle | 0 | 0 |

At 42,000 robots, both fleet leaks, the task's leak and x50 on a twentieth each had 0 escapes of 3 on 83cfbb5 (seed 1501).
Of 400 drawn harms at 2,000 robots, 5 escaped before, one of them pooled. Afterwards 2 did, neither pooled.

## Leaks

Probes restart cohorts at different times, so a leak reaches them one by one. Each probe of it ends it, and clears.

| Design | Escapes of the 12 h leak | False rollbacks if both models leak |
|---|---|---|
| Before: on a recurrence, the candidate arm keeps running for one period | 4 of 6 | 5 of 6 |
| Withdrawal: each period moves some of the cohorts that still run the candidate to the old model. Many local probes raise a pooled alarm (1066fec) | 7 of 12 | |
| The same, among the cohorts above the age that best explains the rise | 0 of 12, reverted after 14 h | 6 of 6 |
| Aged cohorts (chosen) | 0 of 18, after 18 h (seed 1301) | 0 of 8 in a 12 h watch |

The third row looked finished until I gave the leak to both models. A comparison of restarted cohorts with running ones proves that a restart helps, not which model is at fault.
The design before it had the same flaw, and no scenario had shown it. `field-good/shared-leak.yaml` now does.

The chosen design uses that comparison only as a screen. A pooled probe leaves its oldest cohorts untouched. If they alone keep the rise, a second probe restarts both arms and waits for their age.
That test is exact and takes its level from the usual series. The wait costs few incidents, because the restart has ended the harm. Its costs are elsewhere:

- A leak in both models keeps a third of the fleet on the old model.
- An earlier version of the screen fired once in 60 good lives, and that probe ran for a day.

With the screen, the alarm for many local probes gained nothing: 7 escapes of 54 with and without it, over three kinds of leak. It was removed.

## Other changes

Each has a unit test that fails on the earlier code, except the last two. Only the leaving rule and the last row were varied by themselves in the simulator.

| Cause | Change |
|---|---|
| Harm to few robots raised all debounced events by about x2, which is where the detector breaks even | `RepeatDetector` tests the repeats against the counted events. Shifts cancel out, so it also runs in classes |
| A fleet probe with a ratio of 3 ended undecided after 25 h. A block that points the wrong way costs 3 nats, and one that points the right way gains 0.7 | Pooled probes have a fourth bet, which stakes 40% per block. It costs the others 0.29 nats |
| Classes and sites raised their alarms before the fleet, and each probe had too few events | An alarm is widened to the fleet if the rest has risen too |
| An e-value of 4 could leave 40% of a small fleet on the old model | Leaving needs an e-value in proportion to the share |
| A large probe counted for 20 s after each washout of 60 s, and took three to five periods for x2 | It counts for 60 s |
| The new `RepeatDetector` no longer saw x2 in all metrics: the cut went from 42 min to 3.5 h | In the fleet, a rise of other metrics excuses nothing: 34 min |

| E-value for leaving the whole fleet; 50 robots | Left, of 400 good lives | Escapes of 400 drawn harms |
|---|---|---|
| No such condition | 0.92% | 12 |
| 100 | 0.26% | 12 |
| 333 (chosen) | 0.00% | 13 |

The last two rows are from the withdrawal design.

## Costs and delays

| Good lives, de4b0f6; 83cfbb5 | False rollbacks | Held | Left | Old-model time | Switches | Pages |
|---|---|---|---|---|---|---|
| 6 at 42,000 robots | 0; 0 | 0; 0 | 0.04%; 0.03% | 0.58%; 0.52% | 14.8; 14.5 | 4.0; 4.3 |
| 60 at 2,000 | 0; 0 | 0; 0 | 0.06%; 0.07% | 0.92%; 1.05% | 21.7; 20.9 | 1.9; 1.7 |
| 400 at 50 | 1; 2 | 7; 11 | 0.92%; 0.11% | 5.4%; 5.3% | 50; 52 | 3.7; 3.7 |

Both false rollbacks at 50 robots came from the rate rule. The new one was of the only site, on the sixth day of a rollout that was still swapping. I took it for a fault of the test that follows
a probe's start, but a fix for that changed nothing, so its cause is open. The 21 field conditions had 1 false rollback in 168 trials, by the cohort rule in `task-surge`.

| After 100%, 42,000 robots: cut, reverted | de4b0f6 | Afterwards |
|---|---|---|
| Fleet x2 | 19 s, 284 s (24 trials) | 15 s, 199 s (48 trials, seed 1401) |
| Fleet x10, late reports and switches of up to 30 s | 18 s, 48 s (24) | 18 s, 51 s (12) |
| Fleet x10, late reports alone | | 4 s, 8 s (12) |

Fleet x2 takes one period or two, so its median is unstable: an earlier version had 19 s and 283 s in 12 trials of seed 1201. One of the 48 trials met a rise on both models, and was still in a probe when its 1 h watch ended.
A margin of 1.08 instead of 1.2 in the fleet's fast detector moved the cut from 14 s to 10 s. Its cost in switches was not measured, so it was not kept.

Ten switches a week were not reached. Most pooled alarms of a good life at 42,000 robots come within 30 s at a ratio of 2 to 3, as those of fleet x2 do.
Probing them on a sample would move that cut to the time of the rollback. It was not built.

## Not solved

An orderly shutdown of the whole fleet gives the gate the same input as the end of a shift. The gate has no work schedule to tell them apart, so nothing was changed.
