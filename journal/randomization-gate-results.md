# The first tables of the randomization gate

These figures are from commit eb21692e, with seed 820000 and about 150 core-hours. That run found one fault (`field-good/better-controls`), whose rows were
repeated with the fix, 629f6ae5. The gate has changed since, and [the later results](earlier-gate-results.md) have fewer trials.

Fleets have 42,000 robots unless stated. Times are medians; for a row that ran in parts, the median of the parts' medians.
Except in the first table, trials may share a fleet and its history.

## Good models

Each trial draws a fleet and a length of history, and runs all stages and a 7-day watch. The target is at most 1% false rollbacks, in any scope.
*Left* is the share of robots that undecided probes left on the old model. *Old-model time* is the share of robot time during the watch.

| Robots | False rollbacks | Left | Held for 7 days | Time to 100% | Old-model time | Switches per robot | Pages |
|---|---|---|---|---|---|---|---|
| 42,000 | 2 of 640 | 0.11% | 0 | 55 min | 1.04% | 17 | 3.7 |
| 5,000 | 1 of 480 | 0.12% | 0 | 2.9 h | 1.06% | 23 | 1.6 |
| 2,000 | 4 of 1,000 | 0.18% | 0 | 8.9 h | 1.05% | 24 | 1.0 |
| 500 | 0 of 1,000 | 0.35% | 1 | 20 h | 1.63% | 36 | 0.9 |
| 50 | 1 of 1,000 | 3.12% | 52 | 57 h | 6.07% | 46 | 2.0 |

Each row's one-sided 95% bound is under 1%; the highest is 0.99%.

| Other conditions | False rollbacks | Left |
|---|---|---|
| The even fleet of `good-release`, stages only | 5 of 1,200 | 0.00% |
| 16 field conditions (`field-good/`): floods, surges, stalls, idle nights, warm-ups | 3 of 768 | 0.00% |
| The same at 2,000 robots | 2 of 3,200 | 0.04% at most |
| 12 metrics, 1-day watch | 0 of 160 | 0.00% |
| The same, with a model that is 2% slower | 1 of 160 | 0.00% |
| 12 metrics, 5,000 robots, 7-day watch | 0 of 320 | 0.03% |
| The same, with a model that is 2% slower | 1 of 320 | 0.05% |
| 32 metrics, 5,000 robots, 1-day watch | 1 of 320 | 0.00% |
| Harsher noise (`good/`); the worst, `takeover-aisles`, had 3 of 160; half of `long-stage` did not finish | 20 of 4,240 | 0.00% |

Single scenarios of this table mostly have too few trials for a bound of 1%.

### Recorded events

These traces map flights to fleets: an airport is a site and a late departure is an incident, so they have real weather, daily cycles and drift.
The sources are the US Bureau of Transportation Statistics (2001, through vega-datasets) and nycflights13 (CC0). They are not in this repository.
Each row has 480 trials with a 7-day watch. The trials overlap in time, so they give no binomial bound.

| Trace | False rollbacks | Left | Held | Time to 100% | Old-model time |
|---|---|---|---|---|---|
| 59 sites, 2,641 robots | 0 | 1.7% | 1 | 81 h | 8.2% |
| The same, a week compressed into a day | 0 | 1.5% | 1 | 13 h | 4.3% |
| 3 sites, 148 robots | 0 | 5.0% | 134 | 199 h | 10.9% |
| The same, a week compressed into a day | 0 | 2.8% | 280 | | 10.0% |

## Escapes

Each trial draws a fleet and one harm of x3 to x10, with a random scope, metric and onset. It escapes if it still runs after 48 h at 100%.

| Fleet | Escapes | Cohort; site; class | Excess incidents |
|---|---|---|---|
| Drawn length of history | 17 of 959 | 16; 1; 0 | 121 |
| 7 days of history | 4 of 480 | | 110 |
| 2,000 robots, drawn length of history | 12 of 999 | 8; 2; 2 | 128 |

Takeovers x1.5 on every robot were promoted in 0 of 400 trials. In 17 harmful field conditions (`field-harm/`), none of 816 escaped.
In the eighteenth, each switch itself cuts incidents by 30% for 30 minutes: x1.5 was promoted in 22 of 48 trials, and escaped in 4.
At 2,000 robots, 2 of 1,800 escaped.

## Delays

Delays count from the moment when a harmed robot first runs the candidate. *Cut* is when at most half of the harmed robots still run it, by a probe
or a rollback. *Reverted* is when the last one runs the old model for good. Unless stated, a switch takes 1 s for incidents, and 10 s in the rows of dense metrics.
An escape counts as an infinite delay.

| Takeovers in stage 1; 400 trials | Cut | Reverted | 95th percentile | Passed the stage |
|---|---|---|---|---|
| Fleet x10 | 8 s | 8 s | 16 s | 0 |
| The same, with 12 metrics | 7 s | 7 s | 19 s | 0 |
| Fleet x10, after 10 minutes | 14 s | 14 s | 38 s | 0 |
| Fleet x3 | 70 s | 70 s | 175 s | 0 |
| One cohort x10 | 9.6 min | 9.7 min | 65 min | 12 |
| Fleet x10, 2,000 robots | 8.5 min | 9.6 min | 50 min | 0 |

| After 100%; 100 trials | Cut | Reverted | 95th percentile | Escapes |
|---|---|---|---|---|
| Fleet x10 | 2 s | 2 s | 3 s | 0 |
| The same, with late reports and slow switches | 18 s | 168 s | 175 s | 0 |
| Fleet x3 | 4 s | 3.3 min | 4.6 min | 0 |
| Fleet x2 | 15 s | 4.9 min | 7.9 min | 0 |
| One task x3 | 9 s | 3.3 min | 4.8 min | 0 |
| One site x10 | 134 s | 20 min | 30 min | 0 |
| One site x3 | 26 min | 96 min | 23 h | 1 |
| One cohort x10 | 17 min | 2.3 h | 5.5 h | 0 |
| One cohort x3 | 2.8 h | 15 h | | 8 |
| Crashes | 2 s | 2 s | 2 s | 0 |
| Freezes | 28 s | 28 s | 34 s | 0 |
| The candidate takes every link down | | | | 87 |

| Dense metrics; 100 trials, no escape | Onset | Reverted | 95th percentile |
|---|---|---|---|
| Throughput halved | Stage 1 | 22 s | 22 s |
| Throughput down 20% | Stage 1 | 63 s | 126 s |
| Throughput down 10% | Stage 1 | 11 min | 19 min |
| Throughput down 10% | Stage 2 | 45 s | 73 s |
| Cycle time up 20% | Stage 1 | 35 s | 63 s |
| A latency's slow tail tripled | Stage 1 | 46 s | 126 s |
| Throughput halved | After 100% | 40 s | 42 s |
| One task's throughput halved | After 100% | 124 s | 8.2 min |
| Throughput down 10% | After 100% | 5.3 min | 3.2 h |
| The same, gradually over an hour | After 100% | 6.1 h | 19 h |

## Peers

`koru gate compare` holds stage 1 for 4 hours on drawn fleets, with takeovers x3 and x10 in a cohort, a task or the fleet.
Each peer appears at the tuning with the fewest excess incidents. A miss counts as infinitely many. The peers spend their whole
error budget on one metric in this stage; Koru's covers all metrics, stages and the watch.

| Method | False rollbacks of 800 | Misses of 360 | Excess incidents | Decision for fleet x10; x3 |
|---|---|---|---|---|
| `koru` | 4 | 80 | 20 | 7 s; 87 s |
| `interval_threshold` | 15 | 124 | 94 | 14 s; 329 s |
| `mann_whitney_judge` | 11 | 97 | 35 | 20 s; 161 s |
| `mixture_sprt` | 25 | 78 | 23 | 5 s; 61 s |

## The previous gate

The gate of 1197fe1, with seeds 7001 and 7002. For drawn fleets it ran with the fleet model of 6aa47ef, 7 days of history and a stage timeout of 48 h.
It had no watch. [Its own tables](sequential-gate-results.md) have the rest.

| Case | Result |
|---|---|
| 100 good models, drawn fleets | 5 false rollbacks, 37 held, 29 h to 100% |
| 100 good models each at 5,000, 500 and 50 robots, even fleet | 23, 99 and 100 held |
| 200 drawn harms | 93 rolled back (7 falsely), 64 promoted, 43 held |
| Stage 1, time to the decision: fleet x10; fleet x3; cohort x10; fleet x10 at 2,000 robots | 6 s; 50 s; 9.5 min; 114 s |

## The second tables

Commits cba5529 and b0ed88c, with seeds 930000 to 960000 and about 7 core-hours. The first of them found false rollbacks by the rate rule, which the second fixes.

| Case | Result |
|---|---|
| False rollbacks in whole lives at 2,000; 500; 50 robots | 0 of 480; 0 of 480; 1 of 640 |
| Their switches per robot; old-model time | 19, 27, 45; 0.78%, 1.20%, 4.77% |
| False rollbacks up to the promotion at 42,000 robots | 0 of 320 |
| Escapes of drawn harm at 42,000; 2,000 robots | 2 of 127; 4 of 600 |
| Stage 1: fleet x10; x3; x10 after 10 minutes; one cohort x10; fleet x10 at 2,000 robots | 7 s; 67 s; 14 s; 9.1 min; 123 s |
| After 100%, reverted: fleet x10; with late reports; x2; site x10; site x3; cohort x10 | 2 s; 51 s; 4.7 min; 18 min; 79 min; 2.4 h |

## Before the detector for harm to few robots

On commit af0c044, with seed 980000, the traces had no false rollback in 192 trials, and 22 to 51 switches per robot. On bfdc83a, with another seed, they have 42 to 68.
The field conditions at 42,000 robots had 0 false rollbacks in 160 trials.

## The third tables

These preceded the fixes for [outages, surges and small classes](untuned-conditions.md#second-pass-outages-surges-and-small-classes), and took about 13 core-hours.
Their columns are those of [the later results](earlier-gate-results.md).

| Mark | Commit | Seed | Difference from bfdc83a |
|---|---|---|---|
| * | bfdc83a | 995000 | None |
| None | 68b3039 | 990000 | A fault of the rate rule at the start of a probe, which caused false rollbacks. The pooled rows after 100% are the same on bfdc83a |
| † | 191687b | 980000 | Also earlier detectors for dense metrics |
| ‡ | af0c044 | 980000 | Also earlier rate, cohort and silence rules, and no detector for harm to few robots |

| Robots | False rollbacks | Bound | Left | Held for 7 days | Time to 100% | Old-model time | Switches per robot | Pages |
|---|---|---|---|---|---|---|---|---|
| 42,000 | 0 of 49 | 5.9% | 0.06% | 0 | 61 min | 0.68% | 15 | 4.9 |
| 5,000* | 1 of 300 | 1.6% | 0.06% | 0 | 3.0 h | 0.77% | 22 | 2.6 |
| 2,000 | 1 of 480 | 0.98% | 0.06% | 0 | 7.5 h | 0.90% | 21 | 1.8 |
| 500 | 0 of 480 | 0.62% | 0.12% | 0 | 17 h | 1.36% | 29 | 1.1 |
| 50 | 5 of 640 | 1.6% | 1.82% | 7 | 54 h | 5.65% | 50 | 4.3 |

| Other conditions | False rollbacks | Left |
|---|---|---|
| Drawn fleets, up to the promotion. None was held, and 100% took 63 min | 1 of 320 | 0.00% |
| 20 field conditions (`field-good/`): floods, surges, stalls, outages, idle nights, warm-ups; 2 h watch* | 2 of 160 | 0.00% |
| The same at 2,000 robots; 12 h watch | 4 of 400 | 0.00% |
| 27 kinds of harsher noise (`good/`), stage 1 held for an hour‡ | 4 of 324 | 0.00% |
| 1,000,000 robots, up to 100%‡ | 0 of 4 | 0.00% |
| 2,000 robots, 12 metrics, 1-day watch† | 0 of 300 | 0.00% |
| The same, with a model that is 2% slower† | 0 of 300 | 0.00% |
| 2,000 robots, 32 metrics, 1-day watch† | 1 of 100 | 0.00% |
| Drawn fleets of 2,000 robots, 1-day watch, throughput 2% lower | 0 of 100 | 0.00% |

| Trace* | False rollbacks | Left | Held | Time to 100% | Old-model time |
|---|---|---|---|---|---|
| 59 sites, 2,641 robots | 0 | 0.7% | 0 | 78 h | 6.3% |
| The same, a week compressed into a day | 0 | 0.7% | 0 | 11 h | 4.5% |
| 3 sites, 148 robots | 0 | 6.1% | 6 | 173 h | 13.1% |
| The same, a week compressed into a day | 1 | 2.4% | 0 | 60 h | 8.5% |

| Robots | Escapes | Cohort; site; pooled | Excess incidents |
|---|---|---|---|
| 42,000 | 4 of 128 | 3; 1; 0 | 91 |
| 2,000 | 7 of 599 | 5; 0; 2 | 93 |

| Takeovers in stage 1 | Cut | Reverted | 95th percentile | Passed all stages |
|---|---|---|---|---|
| Fleet x10 | 7 s | 7 s | 17 s | 0 of 200 |
| The same, with 12 metrics | 7 s | 7 s | 16 s | 0 of 200 |
| Fleet x10, after 10 minutes | 11 s | 11 s | 23 s | 0 of 200 |
| Fleet x3 | 55 s | 55 s | 171 s | 0 of 200 |
| One cohort x10 | 9.5 min | 9.5 min | 67 min | 7 of 200 |
| Fleet x10, 2,000 robots | 99 s | 100 s | 8.1 min | 0 of 200 |
| One site x10, 2,000 robots, a stage of 50% | 10 min | 17 min | 2.4 h | 0 of 100 |

| After 100%; 20 trials | Cut | Reverted | 95th percentile | Escapes |
|---|---|---|---|---|
| Fleet x10 | 2 s | 2 s | 2 s | 0 |
| The same, with late reports and slow switches | 18 s | 49 s | 54 s | 0 |
| Fleet x3 | 3 s | 3.3 min | 4.6 min | 0 |
| Fleet x2 | 10 s | 4.8 min | 8.8 min | 0 |
| One task x3 | 8 s | 3.3 min | 3.6 min | 0 |
| One site x10 | 135 s | 19 min | 26 min | 0 |
| One site x3 | 38 min | 100 min | 18 h | 0 |
| One cohort x10 | 7.1 min | 2.3 h | 3.9 h | 0 |
| One cohort x3 | 3.1 h | 15 h | | 2 |
| Crashes | 2 s | 2 s | 2 s | 0 |
| Freezes | 30 s | 30 s | 36 s | 0 |

| Dense metrics; 12 trials | Onset | Reverted | Slowest | Escapes |
|---|---|---|---|---|
| Throughput halved | Stage 1 | 22 s | 22 s | 0 |
| Throughput down 20% | Stage 1 | 63 s | 3.1 min | 0 |
| Throughput down 10% | Stage 1 | 11 min | 18 min | 0 |
| Throughput down 10% | Stage 2 | 56 s | 73 s | 0 |
| Cycle time up 20% | Stage 1 | 35 s | 63 s | 0 |
| A latency's slow tail tripled | Stage 1 | 63 s | 126 s | 0 |
| Throughput halved | After 100% | 42 s | 73 s | 0 |
| One task's throughput halved | After 100% | 74 s | 4.2 min | 0 |
| One site's throughput halved | At 100% | 23 min | 9.6 h | 0 |
| One cohort's throughput halved; 25 h watch | At 100% | 9.1 h | | 1 |
| Throughput down 10% | After 100% | 3.8 min | 6.0 min | 0 |
| The same, gradually over an hour | After 100% | 4.6 h | 19 h | 0 |

| Peer | False rollbacks of 1,000 | Misses of 128 | Excess incidents | Paired ratio |
|---|---|---|---|---|
| `interval_threshold` | 9 (14) | 77 (72) | ∞ (∞) | 0.03 (0.03) |
| `mann_whitney_judge` | None at 1% (36) | (69) | (∞) | (0.59) |
| `mixture_sprt` | 6 (31) | 60 (58) | 479 (310) | 0.88 (1.45) |
| `page_cusum` | 4 (49) | 64 (59) | 472 (122) | 0.93 (1.57) |
| `combined` | 4 (40) | 64 (58) | 472 (114) | 0.93 (1.45) |

| Method | False rollbacks of 2,000 | Misses of 360 | Excess incidents | Paired ratio | Decision for fleet x10; x3 |
|---|---|---|---|---|---|
| The gate | See [above](#good-models) | 84 | 17 | | 7; 71 s |
| `interval_threshold` | 18 (50) | 125 (106) | 89 (50) | 0.27 (0.44) | 25; 299 s (18; 212 s) |
| `mann_whitney_judge` | 20 (58) | 106 (84) | 40 (28) | 0.47 (0.64) | 23; 149 s (21; 104 s) |
| `mixture_sprt` | 17 (48) | 77 (70) | 27 (17) | 0.84 (1.20) | 6; 74 s (5; 60 s) |
| `page_cusum` | 19 (50) | 71 (64) | 31 (24) | 0.58 (0.68) | 13; 121 s (11; 96 s) |
| `combined` | 17 (56) | 77 (67) | 27 (16) | 0.84 (1.18) | 6; 74 s (5; 63 s) |

## The fourth tables

These are from commit 3f6a858 with seed 1010000. They preceded the probes for [a rise at one site](untuned-conditions.md) and for [leaks](watch-escapes.md).
Their columns are those of [the later results](earlier-gate-results.md).

| Robots | False rollbacks | Bound | Left | Held for 7 days | Time to 100% | Old-model time | Switches per robot | Pages |
|---|---|---|---|---|---|---|---|---|
| 42,000 | 0 of 187 | 1.6% | 0.07% | 0 | 62 min | 0.73% | 16 | 5.3 |
| 5,000 | 0 of 300 | 0.99% | 0.07% | 0 | 2.8 h | 0.77% | 21 | 2.7 |
| 2,000 | 1 of 480 | 0.98% | 0.08% | 0 | 7.4 h | 0.97% | 21 | 1.8 |
| 500 | 0 of 480 | 0.62% | 0.07% | 0 | 17 h | 1.35% | 29 | 1.0 |
| 50 | 1 of 640 | 0.74% | 1.47% | 14 | 55 h | 5.41% | 50 | 3.8 |

| Other conditions | False rollbacks | Left |
|---|---|---|
| Drawn fleets, up to the promotion. None was held, and 100% took 62 min | 0 of 320 | 0.00% |
| 20 field conditions (`field-good/`): floods, surges, stalls, outages, idle nights, warm-ups; 2 h watch | 0 of 160 | 0.00% |
| The same at 2,000 robots; 12 h watch | 0 of 400 | 0.00% |
| 2,000 robots, up to the promotion: each cohort loses its links daily for 5 to 40 minutes | 0 of 300 | 0.00% |
| The same fleet size: one task surges x8 on both models, twice. Two were held | 3 of 300 | 0.01% |
| 27 kinds of harsher noise (`good/`), stage 1 held for an hour | 1 of 324 | 0.00% |
| 1,000,000 robots, up to 100% | 0 of 4 | 0.00% |
| 2,000 robots, 12 metrics, 1-day watch | 1 of 300 | 0.00% |
| The same, with a model that is 2% slower | 2 of 300 | 0.00% |
| 2,000 robots, 32 metrics, 1-day watch | 0 of 100 | 0.00% |
| Drawn fleets of 2,000 robots, 1-day watch, throughput 2% lower | 0 of 100 | 0.00% |

| Trace | False rollbacks | Left | Held | Time to 100% | Old-model time |
|---|---|---|---|---|---|
| 59 sites, 2,641 robots | 0 | 0.5% | 0 | 74 h | 6.9% |
| The same, a week compressed into a day | 0 | 0.8% | 0 | 12 h | 4.5% |
| 3 sites, 148 robots | 0 | 3.0% | 7 | 185 h | 10.6% |
| The same, a week compressed into a day | 0 | 0.2% | 0 | 51 h | 6.8% |

| Robots | Escapes | Cohort; site; pooled | Excess incidents |
|---|---|---|---|
| 42,000 | 2 of 128 | 2; 0; 0 | 114 |
| 2,000 | 10 of 600 | 9; 0; 1 | 92 |

| Takeovers in stage 1 | Cut | Reverted | 95th percentile | Passed all stages |
|---|---|---|---|---|
| Fleet x10 | 7 s | 7 s | 18 s | 0 of 200 |
| The same, with 12 metrics | 7 s | 7 s | 16 s | 0 of 200 |
| Fleet x10, after 10 minutes. One more trial was rolled back before the harm | 12 s | 12 s | 23 s | 0 of 199 |
| Fleet x3 | 59 s | 59 s | 178 s | 0 of 200 |
| One cohort x10 | 9.6 min | 9.7 min | 37 min | 3 of 200 |
| Fleet x10, 2,000 robots | 121 s | 121 s | 9.6 min | 0 of 200 |
| One site x10, 2,000 robots, a stage of 50% | 14 min | 20 min | 2.3 h | 0 of 100 |

| After 100%; 20 trials | Cut | Reverted | 95th percentile | Escapes |
|---|---|---|---|---|
| Fleet x10 | 2 s | 2 s | 3 s | 0 |
| The same, with late reports and slow switches | 18 s | 50 s | 52 s | 0 |
| Fleet x3 | 4 s | 3.3 min | 4.6 min | 0 |
| Fleet x2 | 26 s | 5.2 min | 11 min | 0 |
| One task x3 | 10 s | 3.4 min | 4.8 min | 0 |
| One site x10 | 144 s | 16 min | 28 min | 0 |
| One site x3 | 26 min | 84 min | 9.3 h | 0 |
| One cohort x10 | 11 min | 1.9 h | 6.0 h | 0 |
| One cohort x3 | 3.4 h | 15 h | 26 h | 1 |
| Crashes | 2 s | 2 s | 2 s | 0 |
| Freezes | 36 s | 36 s | 36 s | 0 |

| Dense metrics; 12 trials | Onset | Reverted | Slowest | Escapes |
|---|---|---|---|---|
| Throughput halved | Stage 1 | 22 s | 22 s | 0 |
| Throughput down 20% | Stage 1 | 46 s | 126 s | 0 |
| Throughput down 10% | Stage 1 | 11 min | 28 min | 0 |
| Throughput down 10% | Stage 2 | 45 s | 98 s | 0 |
| Cycle time up 20% | Stage 1 | 35 s | 46 s | 0 |
| A latency's slow tail tripled | Stage 1 | 46 s | 126 s | 0 |
| Throughput halved | After 100% | 42 s | 69 s | 0 |
| One task's throughput halved | After 100% | 120 s | 3.6 min | 0 |
| One site's throughput halved | At 100% | 23 min | 9.4 h | 0 |
| One cohort's throughput halved; 25 h watch | At 100% | 9.9 h | 23 h | 0 |
| Throughput down 10% | After 100% | 3.7 min | 6.2 min | 0 |
| The same, gradually over an hour | After 100% | 5.8 h | 19 h | 0 |

| Peer | False rollbacks of 1,000 | Misses of 128 | Excess incidents | Paired ratio |
|---|---|---|---|---|
| `interval_threshold` | 10 (24) | 96 (73) | ∞ (∞) | 0.01 (0.02) |
| `mann_whitney_judge` | 7 (25) | 90 (85) | ∞ (∞) | 0.32 (0.42) |
| `mixture_sprt` | 10 (22) | 66 (61) | ∞ (276) | 1.00 (1.66) |
| `page_cusum` | 8 (11) | 64 (61) | 2,777 (265) | 0.93 (1.80) |
| `combined` | 7 (19) | 65 (60) | ∞ (191) | 0.86 (1.66) |

| Method | False rollbacks of 2,000 | Misses of 360 | Excess incidents | Paired ratio | Decision for fleet x10; x3 |
|---|---|---|---|---|---|
| The gate | See [above](#good-models) | 77 | 17 | | 6; 59 s |
| `interval_threshold` | 20 (44) | 107 (96) | 88 (76) | 0.23 (0.28) | 26; 249 s (23; 239 s) |
| `mann_whitney_judge` | 14 (64) | 126 (91) | 58 (28) | 0.36 (0.55) | 17; 149 s (14; 98 s) |
| `mixture_sprt` | 19 (52) | 67 (62) | 20 (16) | 0.89 (1.10) | 5; 59 s (4; 45 s) |
| `page_cusum` | 15 (44) | 73 (62) | 37 (32) | 0.53 (0.55) | 9; 136 s (9; 137 s) |
| `combined` | 19 (61) | 67 (61) | 20 (15) | 0.89 (1.11) | 5; 59 s (4; 40 s) |
