# Results of earlier gates

The manual had these tables until the [fourth version of the probes](withdraw-first.md#fourth-version). [Gate results](../docs/gate-results.md) has the current ones.

Error rates and delays of the [gate](../docs/gate.md) with default limits, in [virtual time](../docs/scenarios.md#virtual-time-trials).
No figure comes from real robots. [Performance](../docs/performance.md) has the live runs.

```sh
TRACE_DIRECTORY=traces benchmarks/gate-table.sh results 3010000
```

The script has each row's scenario and settings. `JOB_PATTERN` selects rows, `TRIAL_PERCENT` scales them, and `SHARD` divides them among machines.
Except in sections that name another commit, all rows are from commit `f741acb2`, and that seed was not used for tuning. They take about 100 core-hours of AMD EPYC virtual machines, most of it for the good models at 42,000 robots.

Only the first section has the probes that end on events.

Fleets have 42,000 robots unless stated, and times are medians. Except in the first table, trials may share a fleet and its history.

## Comparison with 9eedafde

```sh
benchmarks/gate-trials/run . results 47300000 harm-2000 harm-42000 good-2000 week-2000
benchmarks/gate-trials/compare.py benchmarks/gate-trials/9eedafde results
```

Both gates met the same fleets and harms. The seed and the counts were fixed beforehand, and were not used for tuning. The new gate is that of `c84ff88a`.
Its [rule for ending a period](withdraw-first.md#third-version) has since been removed, which on tuning seeds raises the excess by 2 to 3% and the time to a rollback by about 20%. Misses of an aim are bold.

| Trials | Figure | `9eedafde` | Now | Ratio | Aim |
|---|---|---|---|---|---|
| Drawn harm, 2,000 robots; 600 | Excess incidents, median; mean | 108; 165 | 47; 65 | 0.44; 0.39 | 0.45 |
| | Exposure cut | 952 s | 394 s | 0.41 | 0.5 |
| | Last revert | 8,302 s | 7,192 s | 0.87 | 1 |
| | Escapes; held; false rollbacks | 17; 3; 0 | 11; **4**; 2 | | No more escapes or holds |
| Drawn harm, 42,000 robots; 200 | Excess incidents, median; mean | 101; 190 | 64; 90 | **0.63**; 0.47 | 0.6 |
| | Exposure cut | 394 s | 191 s | 0.48 | 0.5 |
| | Last revert | 842 s | 1,315 s | **1.56** | 1 |
| | Escapes; held; false rollbacks | 1; 0; 0 | **3**; 0; 1 | | No more escapes or holds |
| Good models, 2,000 robots, 6 h watch; 600 | False rollbacks (95% bound) | 0 (0.5%) | 0 (0.5%) | | 1% |
| | Stage 1; time to 100% | 76 min; 7.6 h | 77 min; 8.0 h | 1.00; **1.05** | 1; 0.5 |
| The same, 7 days; 300 | False rollbacks (95% bound) | 0 (1.0%) | 0 (1.0%) | | 1% |
| | Switches per robot; time on the old model | 26.4; 2.0% | 23.0; 1.6% | 0.87; 0.81 | 1 |

Good models at 42,000 robots have not run on this gate. `9eedafde` rolled back 1 of 600.

## Comparison with 7ed38c35

The gate of `f741acb2` has no flood rule, probes neither single canaries early nor mild rises, and draws up to 55% of the cohorts in a stage of 50%.
Its tables have not been measured again, and their seed now gives other draws. These runs compare commit `bac28492` with release `7ed38c35`.
Seeds and counts were fixed beforehand, and were not used for tuning. One later commit, `4461fb1e`, changed a rule for overlapping rollouts, which these trials lack.

| Trials | Figure | `7ed38c35` | `bac28492` |
|---|---|---|---|
| Good models, 2,000 robots, 6 h watch | False rollbacks (95% bound) | 0 of 600 (0.5%) | 0 of 600 (0.5%) |
| | Time to 100% | 7.1 h | 7.0 h |
| | Switches per robot | 3.8 | 4.2 |
| Good models, 42,000 robots, 6 h watch | False rollbacks (95% bound) | 1 of 600 (0.8%) | 0 of 556 (0.5%) |
| | Time to 100% | 60 min | 66 min |
| Drawn harm, 2,000 robots; 600 trials | Escapes | 4 | **6** |
| | Held without a verdict | 2 | **8** |
| | Exposure cut after | 22 min | 14 min |
| | Reverted after | 1.5 h | **2.2 h** |
| | Excess incidents | 94 | **110** |

The bounds count the trials as independent, but four share each fleet. Times and incidents are medians of the parts' medians.
At 42,000 robots, only 556 of the planned 600 trials of `bac28492` had finished when this was recorded.
The good models of `7ed38c35` at 2,000 robots had the seeds from 6400000. On the harms from seed 6500000, which were used for tuning, 15 escaped
under `7ed38c35`, and 7 under the gate just before `569d5552`. So the two samples disagree on which gate has fewer escapes.

```sh
cd scenarios/gate
life=(drawn/good-life.yaml --set evaluation.watch_duration=6h --trials-per-fleet 4)
for part in {0..14}; do
  koru gate evaluate "${life[@]}" --set fleet.robots=2000 --trials 40 --seed $((8400000 + 1000 * part))
  koru gate evaluate drawn/harm.yaml --set fleet.robots=2000 --trials 40 --trials-per-fleet 4 --seed $((8500000 + 1000 * part))
done
for part in {0..149}; do
  koru gate evaluate "${life[@]}" --trials 4 --seed $((6100000 + 1000 * part))
done
```

`FloodRuleTest` checks that a flood in a cohort of 12, a site or the fleet is cut within 30 s, in a stage, after a warm-up and in the watch.
On real processes, with 34 agents and 1,800 takeovers per robot-hour, a flood in one cohort of 12, at one site and at three sites was off the model after 2.7, 6.6 and 1.8 s in a stage.
After the promotion it took 20.4, 19.5 and 13.3 s (`bac28492`; one run each, on an overloaded machine).

## Single canaries and local shocks

These rows compare release `2b70d7d2` with commit `e6fc27a8`, plus the confirmation of `gross_harm` that followed it. Since then, a canary is probed early and its stage waits, so the
rows of the later sections for one cohort, for small fleets and for the time to 100% describe only `f741acb2`. Seed 7100000 was also used for tuning. Fleets have 2,000 robots unless stated.

| Takeovers x10 from stage 1; `2b70d7d2`, then `e6fc27a8` | Cut | 95th percentile of the cut | Reverted | Excess incidents | Escapes |
|---|---|---|---|---|---|
| One cohort, 42,000 robots; 100 trials | 568; 227 s | 36; 15 min | 9.7; 18 min | 15; 17 | 1; 0 |
| One cohort; 400 trials | 451; 190 s | 27; 16 min | 8.2; 17 min | 14; 18 | 0; 0 |
| One cohort with few takeovers; 200 trials | 72; 17 min | 3.7; 2.3 h | 7.5; 7.7 h | 39; 38 | 64; 9 |
| The fleet, with two canaries; 200 trials | 113; 101 s | 444; 382 s | 113; 258 s | 8; 11 | 0; 0 |

A surge of x15 on both models after the promotion rolled back 98 of 100 good models before, and 1 after.

```sh
cd scenarios/gate
koru gate evaluate ../cohort-regression.yaml --set history.duration=1d --trials 100 --trials-per-fleet 20 --seed 7100000
koru gate evaluate known-issues/cohort-x10.yaml --trials 400 --trials-per-fleet 10 --seed 7100000
koru gate evaluate regressions/quiet-cohort-x10.yaml --trials 200 --trials-per-fleet 10 --seed 7100000
koru gate evaluate ../bad-release.yaml --set fleet.robots=2000 --set history.duration=1d --trials 200 --trials-per-fleet 10 --seed 7100000
koru gate evaluate regressions/fleet-surge.yaml --trials 100 --trials-per-fleet 10 --seed 7100000
```

## Small and slow harm after 100%

Release `2b70d7d2` against the later gate, with seed 7100000 and 20 trials per row, two per fleet. The last column is the commit that the measured gate was about to become.
The rule for leaks was changed twice after runs on this seed, so its first two rows are optimistic. A trial that was rolled back before its harm began is left out.

| Harm | Robots | Watch | Escapes: `2b70d7d2` | Later | Commit |
|---|---|---|---|---|---|
| Takeovers x4 on one robot in seven | 2,000 | 6 h | 20 | 2 | `7e48a021` |
| The same; 6 trials | 42,000 | 6 h | | 0 | `98cf39cf` |
| Fleet x1.5 | 1,000 | 12 h | 17 of 19 | 0 | `7e48a021` |
| One task x2 | 1,000 | 12 h | 13 of 19 | 5 | `7e48a021` |
| Safety stops x2.7 at the only site | 600 | 6 h | 6 | 1 | `7d7357fb` |
| One site works half of the time | 1,000 | 12 h | 8 of 19 | 0 | `7e48a021` |
| One task x5 after 6 h on the model | 500 | 48 h | 18 | 7 | `7e48a021` |
| Fleet x5 after 12 h on the model | 1,000 | 48 h | 3 | 0 | `7e48a021` |
| The same, with seed 7200000 | 1,000 | 48 h | 5 | 5 | `7e48a021` |

In 40 good lives at 1,000 robots, neither gate had a false rollback. Switches per robot rose from 25 to 32, and old-model time from 1.1% to 2.7%.
The tables below predate these rules, so they understate both.

## Good models

Each trial draws a fleet and a length of history, and runs all stages and a 7-day watch. The target is at most 1% false rollbacks, in any scope. The bound is one-sided, at 95%.
*Left* is the share of robots that undecided probes left on the old model. *Old-model time* is the share of robot time during the watch.

| Robots | False rollbacks | Bound | Left | Held for 7 days | Time to 100% | Old-model time | Switches per robot | Pages |
|---|---|---|---|---|---|---|---|---|
| 42,000 | 0 of 480 | 0.62% | 0.06% | 0 | 63 min | 0.64% | 15 | 4.8 |
| 5,000 | 0 of 300 | 0.99% | 0.06% | 0 | 2.9 h | 0.76% | 21 | 2.5 |
| 2,000 | 1 of 480 | 0.98% | 0.07% | 0 | 7.4 h | 0.90% | 20 | 1.8 |
| 500 | 0 of 480 | 0.62% | 0.03% | 0 | 17 h | 1.37% | 29 | 1.0 |
| 50 | 1 of 640 | 0.74% | 0.02% | 9 | 56 h | 5.60% | 53 | 4.1 |

The first row is a favourable sample. With the first three rows below, whose watch is shorter or absent, 7 of 1,760 good rollouts to 42,000 robots had
a false rollback: 0.4%, with a bound of 0.75%. Three of them covered the whole rollout, one a site and three a cohort.

| Other conditions | False rollbacks | Left |
|---|---|---|
| Drawn fleets, up to the promotion. None was held, and 100% took 60 min | 3 of 320 | 0.00% |
| 12 metrics, 1-day watch | 0 of 480 | 0.00% |
| The same, with a model that is 2% slower | 4 of 480 | 0.00% |
| 2,000 robots, 12 metrics, 1-day watch | 0 of 300 | 0.00% |
| The same, with a model that is 2% slower | 0 of 300 | 0.00% |
| 2,000 robots, 32 metrics, 1-day watch | 0 of 100 | 0.00% |
| Drawn fleets of 2,000 robots, 1-day watch, throughput 2% lower | 0 of 100 | 0.00% |
| 23 field conditions (`field-good/`): floods, surges, stalls, outages, idle nights, warm-ups; 2 h watch | 0 of 184 | 0.00% |
| The same at 2,000 robots; 12 h watch | 2 of 460 | 0.00% |
| 2,000 robots, up to the promotion: each cohort loses its links daily for 5 to 40 minutes | 1 of 300 | 0.00% |
| The same fleet size: one task surges x8 on both models, twice | 2 of 300 | 0.00% |
| 27 kinds of harsher noise (`good/`), stage 1 held for an hour | 1 of 324 | 0.00% |
| 1,000,000 robots, up to 100% | 0 of 4 | 0.00% |

Of these rows, only those with no false rollback in 300 or more trials have a bound below 1% by themselves. Of the slower model's four, one was for
throughput, in one cohort. The others were for takeovers, which that model does not change.

### Recorded events

These traces map flights to fleets: an airport is a site and a late departure is an incident, so they have real weather, daily cycles and drift.
The sources are the US Bureau of Transportation Statistics (2001, through vega-datasets) and nycflights13 (CC0). They are not in this repository.
Each row has 48 trials with a 7-day watch. The trials overlap in time, so they give no binomial bound.

| Trace | False rollbacks | Left | Held | Time to 100% | Old-model time |
|---|---|---|---|---|---|
| 59 sites, 2,641 robots | 0 | 0.9% | 1 | 79 h | 6.2% |
| The same, a week compressed into a day | 0 | 0.4% | 0 | 12 h | 4.1% |
| 3 sites, 148 robots | 0 | 0.2% | 8 | 180 h | 11.3% |
| The same, a week compressed into a day | 0 | 0.2% | 1 | 55 h | 6.6% |

## Escapes

Each trial draws a fleet and one harm of x3 to x10, with a random scope, metric and onset. It escapes if it still runs after 48 h at 100%.

| Robots | Escapes | Cohort; site; pooled | Excess incidents |
|---|---|---|---|
| 42,000 | 1 of 128 | 1; 0; 0 | 115 |
| 2,000 | 6 of 600 | 5; 0; 1 | 97 |

One of the 128 trials also had a false rollback, and none of the 600. On drawn fleets, takeovers x1.5 on every robot were promoted in 0 of 100 trials.
In 28 harmful field conditions (`field-harm/`), 1 of 112 escaped: a leak at one site. At 2,000 robots, 21 of 559 did: 9 of 20 leaks in one task, 8 of 20 rises
of a very rare metric, and 4 of 40 fleet-wide leaks (`half-day-leak`, `freeze-leak`).
In 13 other kinds of harm (`harm/`), 2 of 260 were not caught in stage 1, with which their trials end: takeovers x1.5, and x3 in one task while the others improve.
Two of those trials had the same false rollback of a cohort.

## Delays

Delays count from the moment when a harmed robot first runs the candidate. *Cut* is when at most half of the harmed robots still run it, by a probe
or a rollback. *Reverted* is when the last one runs the old model for good. Unless stated, a switch takes 1 s for incidents, and 10 s in the rows of dense metrics.
An escape counts as an infinite delay.

| Takeovers in stage 1 | Cut | Reverted | 95th percentile | Passed all stages |
|---|---|---|---|---|
| Fleet x10 | 7 s | 7 s | 16 s | 0 of 200 |
| The same, with 12 metrics | 6 s | 6 s | 17 s | 0 of 200 |
| Fleet x10, after 10 minutes | 12 s | 12 s | 25 s | 0 of 200 |
| Fleet x3 | 61 s | 61 s | 152 s | 0 of 200 |
| One cohort x10 | 8.5 min | 8.6 min | 2.1 h | 5 of 200 |
| Fleet x10, 2,000 robots | 107 s | 107 s | 6.9 min | 0 of 200 |
| One site x10, 2,000 robots, a stage of 50% | 9.9 min | 17 min | 70 min | 0 of 100 |

The next two tables have few trials, so their medians are rough.

| After 100%; 20 trials | Cut | Reverted | 95th percentile | Escapes |
|---|---|---|---|---|
| Fleet x10 | 2 s | 2 s | 3 s | 0 |
| The same, with late reports | 4 s | 8 s | 14 s | 0 |
| The same, with late reports and switches of 30 s | 18 s | 51 s | 54 s | 0 |
| Fleet x3 | 4 s | 155 s | 158 s | 0 |
| Fleet x2 | 16 s | 4.7 min | 5.6 min | 0 |
| One task x3 | 10 s | 161 s | 166 s | 0 |
| One site x10 | 114 s | 16 min | 31 min | 0 |
| One site x3 | 28 min | 82 min | 8.9 h | 0 |
| One cohort x10 | 9.3 min | 2.2 h | 8.7 h | 0 |
| One cohort x3 | 2.1 h | 14 h | ∞ | 3 |
| Crashes | 2 s | 2 s | 2 s | 0 |
| Freezes | 36 s | 36 s | 36 s | 0 |

If the candidate takes every link down, the rollback comes after 31 s, but 8 of 20 trials had none within 2 hours. A lasting outage only starts a probe
that assigns the old model to the fleet. Either way, the robots keep the candidate until they have a link again.

| Dense metrics; 12 trials | Onset | Reverted | Slowest | Escapes |
|---|---|---|---|---|
| Throughput halved | Stage 1 | 22 s | 22 s | 0 |
| Throughput down 20% | Stage 1 | 46 s | 88 s | 0 |
| Throughput down 10% | Stage 1 | 11 min | 16 min | 0 |
| Throughput down 10% | Stage 2 | 56 s | 98 s | 0 |
| Cycle time up 20% | Stage 1 | 35 s | 63 s | 0 |
| A latency's slow tail tripled | Stage 1 | 46 s | 183 s | 0 |
| Throughput halved | After 100% | 42 s | 68 s | 0 |
| One task's throughput halved | After 100% | 175 s | 10 min | 0 |
| One site's throughput halved | At 100% | 23 min | 15 h | 0 |
| One cohort's throughput halved; 25 h watch | At 100% | 7.0 h | ∞ | 1 |
| Throughput down 10% | After 100% | 4.4 min | 6.1 min | 0 |
| The same, gradually over an hour | After 100% | 7.1 h | 19 h | 0 |

## Peers

The [peers](../docs/scenarios.md#comparing-with-other-decision-rules) were tuned on other drawn fleets, and then met the same fleets and harms as the gate.
Each cell has a peer's best tuning with at most 1% false rollbacks on new fleets, and in parentheses its best at any rate.
A miss counts as infinitely many excess incidents. The *paired ratio* is the gate's excess over the peer's, on the harms that both caught, so it omits a peer's misses.

The first table has the 128 harms of the first row of escapes. The peers' analysis ends after 80 minutes, at their promotion.

| Peer | False rollbacks of 1,000 | Misses of 128 | Excess incidents | Paired ratio |
|---|---|---|---|---|
| `interval_threshold` | 9 (18) | 94 (75) | ∞ (∞) | 0.02 (0.03) |
| `mann_whitney_judge` | 3 (33) | 97 (82) | ∞ (∞) | 0.27 (0.39) |
| `mixture_sprt` | 8 (24) | 66 (59) | ∞ (249) | 0.67 (1.04) |
| `page_cusum` | 5 (32) | 64 (59) | 701 (153) | 0.79 (1.53) |
| `combined` | 10 (21) | 66 (59) | ∞ (212) | 0.93 (1.36) |

The CUSUM at 5 false rollbacks missed all 19 harms that started in the watch, and all 52 in one site or cohort. Because the peers miss half, their medians are unstable:
at 10 false rollbacks, it misses 66 and has a paired ratio of 0.99.

The second table is the peers' best case. Stage 1 is held for an hour, with takeovers x3 or x10 in a cohort, a task or the fleet from its start.
They spend their whole error rate on that metric and hour. The gate's covers all metrics, stages and the watch.

| Method | False rollbacks of 2,000 | Misses of 360 | Excess incidents | Paired ratio | Decision for fleet x10; x3 |
|---|---|---|---|---|---|
| The gate | See [above](#good-models) | 85 | 18 | | 6; 73 s |
| `interval_threshold` | 15 (80) | 110 (79) | 64 (31) | 0.27 (0.48) | 23; 259 s (17; 110 s) |
| `mann_whitney_judge` | 13 (54) | 115 (87) | 40 (24) | 0.44 (0.60) | 23; 149 s (20; 116 s) |
| `mixture_sprt` | 14 (48) | 85 (78) | 17 (15) | 0.89 (1.20) | 6; 62 s (4; 42 s) |
| `page_cusum` | 19 (69) | 86 (75) | 31 (29) | 0.58 (0.69) | 11; 106 s (10; 106 s) |
| `combined` | 20 (48) | 79 (78) | 17 (15) | 0.90 (1.20) | 6; 62 s (4; 42 s) |

### The first release's gate

Commit 1197fe1 has no drawn fleets and no watch, so it ran `koru gate evaluate` on the even fleet, with two days of history and seed 970000.
Its times end at the decision, one second before a revert. [The journal](randomization-gate-results.md#the-previous-gate) has an earlier run on drawn fleets.

| Takeovers | Decision | 95th percentile | Not caught |
|---|---|---|---|
| Stage 1, fleet x10 | 6 s | 12 s | 0 of 100 |
| The same, after 10 minutes | 12 s | 25 s | 0 of 99 |
| Stage 1, fleet x3 | 57 s | 110 s | 0 of 100 |
| Stage 1, one cohort x10 | 7.6 min | 18 min | 1 of 100 |
| At 100%, fleet x10 | 30 s | 30 s | 0 of 19 |
| At 100%, one task x3 | | | 19 of 19 |
| At 100%, one site x10 | | | 19 of 19 |

## Missed targets and limits

- With 12 metrics and a model that is 2% slower, the bound on false rollbacks is 1.9% at 42,000 robots. Surges in one task or cohort and blocked aisles
  give 0.4% to 0.9%, with [bounds above 1%](untuned-conditions.md).
- At 2,000 robots, one harm in a task of 121 robots escaped, against a target of none in pooled scopes.
- Harm of x3 in one cohort, local leaks and rises of very rare metrics can escape. So does a promoted model that shuts its robots down in order,
  until they are started again ([journal](bugs/promoted-model-stops-its-robots.md)).
- At 42,000 robots, a good model took slightly more than its target of an hour to reach 100% at `f741acb2`.
- The target against the best peer is half of its excess incidents. The gate meets it on drawn harm only because the peers miss half. On harm that both catch, it is about as good.
- In stage 1, fleet x10 misses its target of 6 s, and fleet x3 that of 55 s. Harm there has a longer tail than under the first release's gate, most of all
  in one cohort, where a probe may have to confirm it.
- After 100%, fleet x2 misses its target of 15 s to the cut, and one cohort x10 that of 2 h to the rollback. With switches of 30 s, fleet x10 misses 30 s.
- A good model's week misses its target of 10 switches per robot. [The journal](watch-tuning.md) has what fewer would cost.
  At 500 robots or fewer, and on the traces, it also misses 1% old-model time. On the traces, it misses 0.1% left.
- With 3 sites, good models are held too often.
- After 100%, a candidate that takes every link down looks like a network outage, unless some cohorts run the old model.
