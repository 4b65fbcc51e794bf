# Gate: tests against the random draw

This replaces the gate of [gate-test-design.md](gate-test-design.md), [gate-calibration.md](gate-calibration.md),
[gate-class-levels.md](gate-class-levels.md) and [gate-site-pool.md](gate-site-pool.md). The detectors and probes are tuned in
[watch-tuning.md](watch-tuning.md), and the direct test of one cohort is in [cohort-rule.md](cohort-rule.md).

## Problem

The gate of 1197fe1 bet on a model of the fleet's noise. It was right on the even fleets that it was tuned on. On drawn fleets it
held 87% of good models, and 27% of bad ones escaped; 88% if the harm began at 100%. It could not judge throughput.

## What the design studies tried

These figures are from C++ prototypes, not from Koru.

| Option | Result | Decision |
|---|---|---|
| Watch against baselines, without probes | Lasting changes rolled back 60 of 60 good models; with probes, 1 of 1,000 | Probes |
| Redraw the canaries in every period | 4.2 switches per robot before 100%, and 90% of robots sent back | Only as the swap |
| Fixed, nested canaries | 1.1 switches and 3.3%; the same 55 minutes to 100% | Chosen |
| No thinning for unequal work | Working time x0.8 rolled back 17% of good models; none with it | Thinning |
| Throughput by a normal mixture on robot means | 60% false alarms untuned, and 17% on the worst real trace when tuned | Ranks: none |

## Where the tests run

| Option | Cost |
|---|---|
| Partitions score, as in 1197fe1 | A p-value needs all blocks, and blocks cross partitions. Every draw and period must reach every partition's log. Not built |
| Partitions only count; every controller replica tests | 8 ms of CPU per second at 42,000 robots and 123 ms at 1,020,000, publishing included |

The second is built. The log holds each draw and the cumulative counts at its start, so any replica can score a period. Short
windows and CUSUMs exist only in memory, on all replicas.

Its price is pauses on the controller's event loop. At 60,000 cohorts and 53 classes, through `OfflineGate`, one run each:

| | First version, 3 shared cores | Final, 8-core VM |
|---|---|---|
| An advance; its log entry | 4.6 to 5.7 s; 7.7 MB | 0.7 to 0.9 s; 2.0 to 2.3 MB |
| A rollback with its evidence | 6.9 s | 0.5 s |
| `explain` | 22 to 36 s | 0.5 s |

Summing working time once per sample instead of once per chart point, and ranking once instead of per class, brought the rollback
to 0.6 s and `explain` to 1.9 s on the first machine. The rest came from testing a random 8,000 cohorts of a draw, which is still
exact, and from reading each cohort once. At 2,500 cohorts, a cold JVM's first draw takes 0.3 s and later steps at most 0.16 s.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Scale expected failures by attempts in both directions | Demand noise lowered the canaries' attempts, and looks rolled back dozens of good models that were held for hours | Attempts only excuse |
| Count every report on arrival | A 3 h replay gave a x10 model a ratio of 0.88. Its last minute, arriving at once, fired the gross harm rule | Old data is left out; a robot that catches up feeds no fast rule |
| A pooled alarm should probe at once | The probe took the data from the looks. x10 in stage 3 at 7,000 robots: p95 155 s (30 trials) | It waits for the looks: 12 s |
| Working robots show whether a cohort has switched | Robots do not work while they load, so a probe counted too early and cleared x20 | Reporting robots show it |
| The debounce loses nothing that matters | Nine robots with 18,373 takeovers gave nine events and no alarm. At 600 events per hour a probe cleared x30 in 24 of 40 trials | Intense bursts weigh three events. Saturated probes count recounts |
| Five events per site suit the gross harm rule | At 20 events per robot-hour, four sites never covered its drain: a median of 16 min for x30 (40 trials) | The limit grows with the drain while there are controls: 4 s |
| Every certification must finish | Small fleets waited for days on a secondary metric | It goes to the watch. With fewer needless dense probes, holds at 50 robots fell from 11 of 100 to 30 of 600 |

## The error budget and the first stage

With a budget of 20%, looks rolled back 18 of 600 good models in stages 1 and 2, against a bound of about 65. With 1%, and 55% of it for
looks, they rolled back 7 of 1,950. That left too little room for the measured rules, so they now get 40%.

Stage 1 draws from the cohorts with the most takeovers. Median delays at 42,000 robots, 200 trials (100 for added harm):

| Share of each task in the pool | x10 | x3 | 2 more events per robot-hour |
|---|---|---|---|
| 75% (chosen) | 7 s | 69 s | 87 s |
| 50% | 5 s | 56 s | 108 s |

The smaller pool would nearly meet the targets of 6 s and 55 s. It saves no incidents (18 in both for x3), and costs three more when harm
adds events instead of multiplying them, so it was not chosen.

The count test looked redundant beside the looks. It made 234 of the 249 rollbacks of a x1.5 model at 50 robots, so it stays.

## A probe's wait for the gross harm rule

A pooled probe waits while the gross score is at least 4. Once sites in small fleets could offset the drain, that score could
stay between 4 and the threshold. In one trial of `GateTrialTest` the probe waited 82 s, and the exposure was cut after 128 s
against a bound of 120 s. The first guess, a run with fewer than four sites, was wrong: it had nine. Ending every wait at 60 s
also preempted slow runs that would have decided: `FastPathAgreementTest` then rolled back 8 of 9. After 60 s, the length of a
probe's washout, the wait ignored only the events beyond five per site. The [rate rule](rate-rule.md) has since replaced that allowance, and the bound with it.
