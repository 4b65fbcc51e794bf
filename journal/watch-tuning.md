# Tuning the watch

The first version of the detectors and probes followed a C++ prototype's design. On the [drawn benchmark](drawn-benchmark.md) it gave
wrong answers, and missed the targets for local harm. All figures here are from tuning seeds; [the results](earlier-gate-results.md) use others.

## Wrong answers

| Symptom | Cause | Fix |
|---|---|---|
| The gross harm rule rolled back 1 of 6 good models within a day, and decided 14 of 40 rises of only x2 | When a pooled probe starts, the expected rate falls to 0, and with it the allowance for the last second's events | The drain keeps its peak for a second. Deducting the lost allowance once was not enough, because those events arrive after the fall |
| It rolled back 1 of 24 good models in a x4 surge on both models | The rule's level lags by 4 minutes. Meanwhile the surge sits at the null ratio, where the threshold is reached by chance | The 30 s before the run must have been calm: 0 of 48. Cohorts in local probes, selected for their high rates, no longer count |
| A model that is 2% slower was rolled back in at least 4 of 8 watches | A probe of one task put a quarter of a site's cohorts on the old model, where they took over the lost work of the whole site | Dense probes always take whole sites: 0 of 80 (10,000 robots, 2 days) |
| Stage 2 of a good model took 69 h | Any probe held a narrow stage, and among 250 canaries one is always open | Only an early probe with a ratio of 6 or more holds it |
| 65 switches per robot at 500 robots | Each dip in a site's demand started a dense probe of the whole fleet | Few sites need a gross change, controls excuse one, and the backoff follows the probe's share of the fleet |
| Fleet x10 with late reports took 175 s | The probe's assignment hid the events of robots that still ran the candidate | The gross harm rule follows what robots run: 21 s. Most of the gain was given up later, when old events were kept out of the rule because a replayed backlog could trigger it |
| A flood at one site ran for 10 h | Site probes ignored continuing bursts | They count them: 68 min |
| When another rollout took the controls, 6 of 48 good models were rolled back. The final run found this one, so it is not from a tuning seed | With only canaries left, a task's lower demand looked like harm | The dense looks end with their controls: 0 of 48 on the same seed |

## Local detectors

6,000 robots; medians of 96 trials, and means of 24 lives. Each row adds to the one above, so only the pairs of adjacent rows show a change by itself.

| Variant | Site x10: cut; final | Site x3 | Cohort x10 | Cohort; site probes a week | Old-model time; left |
|---|---|---|---|---|---|
| As the prototype | 8.5; 23.5 min | 37; 101 min | 21 min; 2.3 h | 205; 50 | 2.1%; 1.5% |
| Share tests, levels of the fleet and of other metrics, obstruction filter, 30 s first period | 2.3; 17.1 | 29; 99 | 18; 2.2 | 189; 32 | 1.7%; 1.2% |
| Margin from the baseline's standard error, periods of 4.5 events instead of 6, cohort share threshold 10 | | 27; 82 | 14.7; 2.2 | 176; 33 | 2.0%; 1.8% |
| Class levels in a cohort's baseline; no recounts from a few robots | | | | 98; 33 | 1.4%; 0.35% |
| The simulator no longer gives pick failures to tasks that never pick | | | | 91; 37 | 0.70%; 0.05% |

- A *share test* compares one metric with the site's other metrics, or one cohort with its site. Shocks cancel out, so it needs no allowance for them.
  It is off in a scope once a probe has cleared there for good, because some sites have shocks in one metric alone.
- My first guess for the undecided probes was blocked aisles in quiet cohorts. The filter for them gained little (25 to 19 a week). Most came from
  the simulator's own fault in the last row, which I found only by reading the decision logs.
- Rejected: a site margin of 1.0 instead of 1.1, with periods of 4 events (site x3 in 25 and 77 min, but 47 site probes); a cohort margin of 0.9 instead of 1.05
  with looser rules for obstructions and undecided probes (483 cohort probes, and 11 escapes of 320 instead of 13).

## What no setting reached

Seven settings gave 10 to 13 escapes in the same 320 drawn harms. With the final ones, all 11 were single cohorts with few events. Seven raised
no alarm, and four were in a probe at the end. The old-model time ranged from 0.7% to 2.6% over these settings, so more probes buy almost nothing.

## Second pass: ablations and the cost of a good week

Seed 77, with the same fleets and events for every variant. Unless stated, fleets have 2,000 robots, costs are means of 20 or 24 lives,
and delays are medians of 100 or 150 trials. The share left on the old model is noisy: one site in one life moves it by 0.3 points.

### Wrong answers

| Symptom | Cause | Fix |
|---|---|---|
| Throughput halved at one site was never found | Demand at a site halves several times a day, so the detector ignored local scopes | `DenseLevelDetector` compares with the history over hours: 0 escapes of 20, in 8 h. It costs about 0.4 switches per robot |
| With that detector, 16 of 20 halved cohorts still escaped | The probe cleared after three periods while its own estimate was 0.5 | It stays open while the estimate is bad (12 of 20), has 80 s periods (3), and has no limit of 40 periods (1) |
| No reaction to x60 in a fleet of tiny cohorts | The obstruction filter waited for five affected robots | It waits for no more than are working |
| A replayed backlog started probes | One window could raise a cohort's slow alarm. And a minute of replayed work outweighed the fleet's last 10 s in the dense detector | Cohorts get the sites' cap per window, and a cohort with a backlog skips that interval. My first test passed without the cap, and I had not suspected the second cause |
| A candidate that removes most takeovers started probes of the other metrics | Share tests and the activity factor assumed that no metric falls | Both scale the other metrics by their fall in the fleet. The backlog test exposed this by accident |

### Ablations

I expected to delete two or three rules. Each one that I removed cost something, so all remain.

| Removed | Effect |
|---|---|
| Nothing | 23.9 switches; 33 cohort and 18 site probes; 0.9 pages; site x3 cut in 30 min |
| The obstruction filter's bucket | 39 cohort probes; 1.4 pages |
| Class factor and activity | 25.2 switches; 48 cohort and 24 site probes; site x3 in 34 min |
| Fast tests of sites and cohorts | 23.4 switches, and the same delays in the table. But harm to all metrics of a site would then need five windows. Merely doubling their allowance failed the test of a lone flooded canary |

### Costs

Four lives at 42,000 robots had 18.7 switches per robot: 9.6 from pooled probes, 3.5 from sites, 3.3 from dense probes, 1.2 from cohorts and 1.1 from the stages.

| Change | Gain | Kept |
|---|---|---|
| The second probe of a rise on both models switches a sample | 12,000 robots, 10 lives: 20.0 to 17.6 switches; old-model time 1.16% to 0.70% | Yes |
| A class alarm probes the fleet if the fleet's score is high | 17.6 to 17.9 switches | No |
| A dense probe of a large change ends after three periods if its estimate is good | Dense class probes: 19 to 9 switches on a flight trace | Yes |
| Six windows for a slow alarm | 0.8 fewer switches; site x3 in 38 min instead of 30 | No |
| Leaving cohorts on the old model needs more evidence early than late | Left at 50 robots: 3.1% to 1.9% (200 lives). At 500 it rose to 0.9%, because one shock inflates a Poisson likelihood | Yes |
| The e-value must support that evidence | 50 robots: 0.6%; 500 robots: 0.1% | Yes |

Ten switches are out of reach with these delay targets. The benchmark doubles the fleet's rate twice a week. Cutting the exposure to fleet x2 within 15 s
means a probe each time, at two switches, and a cut of site x3 within 30 minutes costs about three a week.

### One cohort

| Setting | Escapes of 200 drawn cohort harms | Cohort x10: cut; final | Cohort probes; their switches |
|---|---|---|---|
| Margin of 1.5 standard errors, share threshold 10 | 15 | 16.1; 117 min | 36; 1.5 |
| 0.75, 10 | 12 | | 35; 1.6 |
| 0.3, 8.5 | 9 | | 51; 2.3 |
| 0.5, 8, with the e-value condition (chosen) | 12 | 14.5; 116 min | about 60; 3 |

Periods of 3.2 and 6 events gave 117 and 113 min. A lone cohort wins at most one bit per period, and a large fleet's error budget demands about 19.
Keeping a cohort's scores through wider probes gave 11 escapes instead of 12, and was dropped. The remaining escapes are quiet cohorts at x3 to x7,
which raise their alarm after a day or more, or whose probe clears by chance.

### What the final run found

On cba5529, the rate rule rolled back 4 of 480 good models at 2,000 robots, and one model before its harm at 42,000. Four of the five came seconds after a pooled probe had started,
during a rise on both models. The rule compared the robots that had not switched yet with those that had. After a switch of 1 s, the former are mostly robots whose
incident had cut their link. It now needs a quarter of the working time on the candidate: 0 of 480 on a new seed. The faulty test had also made fleet x3 after 100% look fast (7 s instead of 3.2 min).
One false rollback of 320 in the field conditions remains unexplained: the rate rule, in a swap of `shift-end` at 2,000 robots, with seed 940000.

## Third pass: harm that probes cleared

Fleet-wide harm at 2,000 robots; escapes before and after. The trials are few, and the seeds differ in part.

| Harm | Cause | Fix | Escapes |
|---|---|---|---|
| x50 on 5% of the robots; x20 on 10% | The distinct filter | `RepeatDetector`, and a fleet probe that counts the same events | 6 and 3 of 8; 1 and 0 of 9 |
| x5 that outlasts a switch by an hour; by 20 minutes | The second probe waited 15 minutes, and the offset then hid the rise | A page, and washouts of 2 to 8 h for a sample | 8 and 6 of 8; 0 and 1 of 9 |
| x5 after 4 h on the model; after 12 h | The first period restarted every robot | After a rise that ended with a probe, the next one starts with a draw, and tolerates x1.5 for the restart | 6 and 8 of 8; 1 and 7 of 9 |

The longer washout first waited for the offset's 6 h, and decided after 9.5 h. It now follows after 15 minutes, and decides after 3.7 h.

Two changes shorten local probes. For one cohort x10 after 100%, the median rollback went from 136 to 120 minutes, and the excess from 110 to 72 incidents
(36 trials, the same seed). They were not measured separately from each other or from the other changes of this pass.

- Half of a tier's budget goes to a series of 10 probes, and half to one of as many as there are sites. The first probes then need up to 2.6 nats less, and late ones 0.7 more.
- With some evidence of harm, a third of the cohorts run the candidate. At x10, that gives 8.5 nats an hour where half give 8.6, by calculation.

### Switches

Nine lives at 42,000 robots had 15.1 switches per robot, measured before the fixes in the table above.

| Probes | A week | Switches per robot |
|---|---|---|
| Classes | 17 | 5.9 |
| Cohorts | 1,160 | 3.4 |
| Dense metrics | 77 | 1.8 |
| Sites | 165 | 1.7 |
| The fleet | 1.5 | 1.3 |

Most class alarms have a ratio of 2 to 2.7: a lasting x1.5 during a busy shift, or part of a fleet-wide x2. Probing those on a sample would save about 3.5 switches, by these logs.
It would leave real harm of that size running for the probe's minutes, and still miss the target of 10, so it was not built.

## Robots left on the old model at 50 robots

The published share rose from 0.41% on b0ed88c to 1.82% on 68b3039, and I looked for the change that had caused it. Most of it was the seed: on the same 800 lives,
b0ed88c leaves 1.22% and a0b73d0 leaves 1.57%, in 27 and 30 probes. Each such probe leaves about 40% of so small a fleet, so the figure is noisy.
These probes ran for 8 to 42 h, mostly on one cohort, and ended when chance lifted their e-value, typically to between 4 and 30.

| Variant | Probes that left robots | Left |
|---|---|---|
| a0b73d0 | 30 | 1.57% |
| Always half of the cohorts on the candidate, never a third | 27 | 1.42% |
| A pooled probe of one cohort uses its site as a reference | 24 | 1.50% |
| A class of one cohort clears against x3, as a cohort does, instead of x1.7 | 20 | 1.34% |

None was kept. The differences are within the noise, and the last would clear x2 in such a class, although it cut the pages from 4.5 to 3.2.

A later pass tied the required e-value to the share of the fleet. [Harm that escaped the watch](watch-escapes.md) has it, and what replaced the third pass's probe for leaks.
