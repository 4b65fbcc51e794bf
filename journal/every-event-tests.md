# From the evidence to the order

**A test at every event cut the rollouts whose alarm lags the reference by over 200 ms from 13% to 2%, and alarms 240 ms sooner. At 60,000 cohorts the deciding tick takes 120 to 190 ms, which misses the aim of 100.**

Delays are from virtual time, and CPU times from four cores of a machine with a load of 90 to 140. "Before" is `d8c0ea1f`. Nothing here ran on separate machines.

## Missed looks

On separate machines, three of ten orders came [476 to 877 ms](where-time-goes-regions.md#with-withdraw-first-and-components) after the reference gate's alarm.
`DelayedStorm` reproduces that: two gates get the same takeovers, one of them with a random delay for each. The fleet has 2,500 cohorts, and the harm is x10 in the 50% stage.

| Option | Verdict |
|---|---|
| A look every 25 ms, with the level divided among them | Not built. It costs about 4 nats, and a window that ends still loses its evidence |
| Windows of event counts instead of times | Not built. Reordered events still miss a look |
| A running sum of the draw's e-values | Not built. It costs as much as dense looks, plus the 2.6 nats between a p-value and an e-value |
| **A bet at each cohort's first event since an onset** (`FirstEventBet`) | One draw has no fresh randomness over time, but revealing it cohort by cohort gives an exact martingale |

The bet ignores a cohort's further events, so it replaces only the windows in which a canary expects under 0.05 events: about 10 s at one event per robot-hour.
It gets a quarter of the looks' level, about the share that those windows had. Stages of up to 150 canaries are unchanged, because the rate rule already tests them at every event.

Seeds 5000 to 5199, which were not used for tuning. The lag is the delayed gate's alarm minus the other's, in ms.

| Delay | | Onset to the delayed alarm: median; 90% | Lag: median; 90%; worst | Lags over 200; over 300 |
|---|---|---|---|---|
| 0 to 100 ms | Before | 1,180; 1,644 | 0; 310; 1,045 | 26; 20 |
| | Now | 931; 1,374 | 55; 115; 375 | 4; 2 |
| 0 to 200 ms | Before | 1,244; 1,699 | 0; 435; 1,045 | 45; 35 |
| | Now | 975; 1,454 | 110; 200; 445 | 19; 6 |

**The lag is not bounded by the delay.** The evidence is a random walk, so a control's event that overtakes the deciding one can cost several more.

| Other cases, 40 seeds with a delay of up to 100 ms | Median alarm before; now | Lags over 200 ms before; now |
|---|---|---|
| Stage 1, x10 | 7,839; 7,839 | 1; 1 |
| Stage 2, x10 | 1,749; 1,514 | 5; 1 |
| Stage 3, x3 | 8,089; 8,169 | 2; 4 |

Onsets that are 0.5, 1, 2 and 4 expected canary events apart gave 8, 13, 15 and 17 lags over 205 ms in 100 tuning seeds. The first is used.

Good models on 10,000 robots, with cohort shocks and 30 minutes in the 50% stage, had no rollback in 200 trials, nor in 100 in which canaries work twice as long.
That bounds the rate only to 1.5%, so the budget rests on the proof, which `DrawTest` checks.

## 60,000 cohorts

`GateTickBenchmark 60000 2 SEED` applies the updates of 16 partitions and runs the gate every 5 ms. Seeds 11 to 13, with both versions side by side.

| | Before | Now |
|---|---|---|
| Quiet: cores; slowest tick | 0.07 to 0.09; 19 ms | 0.06 to 0.11; 27 ms |
| Onset to the deciding tick | 760; 775; 770 ms | 250; 240; 295 ms |
| That tick, in a process's first rollout | 271; 397; 301 ms | 190; 187; 144 ms |
| In its second | 253; 179; 246 ms | 129; 119; 119 ms |

From a rollback to its signed and applied order took a further 20 to 24 ms in a controller. Its review outside the gate had 1% of a profile.

- **The deciding tick waits for memory.** Reading one cohort's counts misses the cache three or four times, and five passes did so. A tick now reads each cohort's work once, and its events once.
- **A gate that only observes continuing harm needed 7 cores**, with ticks of up to 5.8 s. The posterior detector read the fleet in every tick, and the site rule once for every due site.
  Such rules now pause in proportion to the cohorts, which gave 0.7 cores and 235 ms. That was one run, of 8 s instead of 15.

What remains:

| Cost | What it needs |
|---|---|
| Two passes in the deciding tick, about 50 ms | Counts in flat arrays, as `SumTable` has for the sums |
| About 60 ms of cold code | A warm-up with a large fleet, which would slow every start |
| 200 ms for each refit of the baselines, at 15, 45 and 105 s and so on | A refit in slices |
| 770 ms to withdraw all cohorts at 100%, measured once before these changes | Updates of the detectors by scope instead of by cohort |
| The end of a 4-minute window | Not measured |

## Gross harm after the promotion

`gate evaluate` runs the gate once a second, which had hidden most of this. At 5 ms there were three causes.

| Cause | Change |
|---|---|
| The posterior detector waited only while the gross harm score was close, and that score is less a second's drain. In a large fleet it is negative for the first second | The raw score decides, and the wait lasts for 4 s or 150 events |
| With under 20 sites, each counted five events at most, which cannot cover the drain of a busy fleet | A site may have 1.5 times the events of the fourth worst |
| A busy site in a stage was withdrawn before the site rule, which tested every 2 s | The anomaly waits for up to 10 s, and the rule tests every 100 ms |

**Adopting the withdrawal was not built.** A fleet that leaves the model within a second has too little exposure to tell harm from a stalled gateway that delivers a second's events at once.
Both end on the old model, so such a burst would roll back.

Seeds 5000 to 5039. Times are medians in ms from the onset. A trial ends after 120 s.

| Robots; sites; events per robot-hour; harm | Trials with returns before; now | First withdrawal | Rollback |
|---|---|---|---|
| 42,000; 310; 1; x10 | 40; 0 | 500; 1,230 | None; 1,903 |
| 1,000; 7; 30; x30 | 39; 0 | 229; 475 | None; 1,056 |
| 1,000; 7; 6; x30 | 2; 0 | 1,340; 761 | 3,339; 1,874 |
| 2,000; 15; 1; x10 | 16; 5 | 5,677; 6,998 | 16,036; 12,676 |
| 1,000; 1; 30; x10 in the 50% stage, with delays of up to 1 s and no replay | 13; 0 | 1,581; 2,786 | 4,426; 3,214 |

**The price** was a later first withdrawal, and [false rollbacks](#short-surges-rolled-back-good-models), whose fix gave up the gain at 2,000 robots.

In 60 floods of x225 and x900 on 864 robots (a cohort, a site or the fleet; in stages and in the watch), every robot left the model within 18 s. Returns added at most 8 s for any robot.

The set-up of `GrossHarmConfirmationTest` and `InterruptedConfirmationTest` once expected a probe's first return within 40 s. A proof now begins only after the rise has
ended on the old model, which took 91 s there. They allow 2 minutes.

## Short surges rolled back good models

After `5d54b803`, an unrelated tenfold surge of 20 s rolled back 16 of 40 good models in `gate evaluate` (1,000 robots, 6 events per robot-hour), and none before.
Any gross harm alarm became a rollback if the rise ended within a minute, and that commit raised more alarms. The higher site limit was only one cause: the longer wait
of the posterior detector did the same in large fleets.

| Option, on tuning seeds 1 to 20 | Result |
|---|---|
| Raise a site's limit only if a lower bound of the rise exceeds x20 | Rejected. x30 had returns in 5 of 20 trials. A surge of x20 rolled back 17 against 10 before, and one of x10 at 10,000 robots 4 of 4 against 0 |
| **Allow both exceptions only in the first 4 s, and let the old model refute such an alarm** | Used. Harm ends with the switch, and a surge that is found this early continues for seconds |

An alarm is refuted from 2 s after the switch, at a log likelihood ratio of 4.5. The probe then decides, as it did before `5d54b803`. Other alarms, and overwhelming ones, are confirmed as before.

`DelayedStorm` with delays of up to 100 ms, and seeds from 5000. "Before" is the parent of `5d54b803`.

| Surges on both models, 20 seeds for each size and duration | Trials | False rollbacks before; now |
|---|---|---|
| 1,000 robots; 7 sites; 1 event per robot-hour; x6, x10, x15, x20; 10, 20, 60, 180 s | 320 | 21; 19 |
| The same at 6 events | 320 | 20; 0 |
| The same at 30 events | 320 | 0; 0 |
| 2,000 robots; 15 sites; 1 event; x6, x10, x20; 10, 20, 60 s | 180 | 51; 51 |
| The same at 10,000 robots and 75 sites | 180 | 19; 16 |

None of the 66 combinations has more than before. All that remain are surges of 10 or 20 s from x10, which is the [known limit](bugs/surge-after-the-promotion.md). The case in `gate evaluate` has 0 of 40 again.

| Harm, 40 seeds: robots; sites; events per robot-hour; ratio | Trials with returns before; at `5d54b803`; now | Median rollback now, ms |
|---|---|---|
| 1,000; 7; 30; x30 | 39; 0; 0 | 1,056 |
| 1,000; 7; 6; x30 | 2; 0; 0 | 1,874 |
| 2,000; 15; 1; x10 | 16; 5; 16 | 15,886 |

**The price:** the last row, where the alarm takes as long as a short surge lasts. Early harm that outlasts the switch by seconds now needs the probe's proof, whose time was not measured.
A new leader repeats the test of refutation on the counts so far, so it can miss one once the surge has ended.

## Code size

A base class for the detectors, and one set of pooled windows for repeats and mild rises, removed 215 lines. `duplicates` and a search for unused members found nothing else of size
in the stage, incident, design, dense, availability and explanation packages. More needs whole rules to go, after an [ablation](gate-ablation.md).
The reconstructions that activations replace are outside the gate, and [each still has a user](report-attribution.md#nothing-could-be-deleted).
