# The site node

## Problem

A promoted model that misbehaves at a site without an uplink ran until the uplink returned. [Local guards](../docs/holds.md#local-guards) see only one robot, which
at x10 has ten events an hour.

## Trust

| Option | Result |
|---|---|
| A node certificate | Rejected. `9eedafde` accepts a fleet-wide recall from any of them |
| A fourth authority | Rejected. Enrolled robots would need its root, its certificates would need expiry or a revocation list, and rotation a fourth role |
| The cache's robot certificate | Rejected. Every existing cache would gain the power to hold, without an operator's decision |
| **A key of its own, whose digest the gateways send to one site's robots** | Built. It needs no clock and no rotation, and its removal is the revocation |

Robots send the names of their events, not the [activation counters](direct-counters.md): those stop after 10 s without a gateway, and the node needs no exact totals.
A hold always names a digest. One for "the running model" would hold the fallback as soon as a rollback had ended the first hold.

## The detector

It runs the gate's `DetectorSet` on a plan of one site, from the start of an outage. A harness injected harm into simulated sites of about 135 robots in drawn fleets with a day of
history, in outages of four hours. Each cell has 90 to 285 outages, and rows differ in their seeds, so differences of a few points are noise.

| Variant | Needless holds: all incidents doubled | One metric doubled | Median excess until the hold, x3 to x10 | x10: median delay |
|---|---|---|---|---|
| The posterior odds as they are, from log odds 0 (6 in a part of the site) | 15.6% | 38% | 22 | 65 s |
| With a tolerated ratio of 1.3, from log odds -1.5 | 6.7% | 12% | 29 | 78 s |
| Any finding, confirmed against 2.2 times the other metrics' level in the same minutes | 8.8% | 4.0% | 25 | 59 s |
| The same, with at most 200 effective events, and at least 12 in a part of the site | 2.9 to 4.8% | 3.7 to 5.6% | 22 | 52 s |

- Raising the baselines did nothing: the site's level follows the other metrics, and cancelled the margin.
- Higher odds left a floor of about 6%. A frequent metric shows a change of shift before the level, with its memory of 30 minutes, has followed.
- The next floor came from windows of hours, in which a baseline's error of 20% is significant, and from obstructions in rare metrics.
- A fixed lower bound of 0.7 for the level held 6 of 10 outages in which only takeovers doubled and another metric was below its baseline. The level now falls only if all frequent metrics show it.

## The oracle

The first reference was simulated apart from the trials. `SiteOracle` now reads the same events, with the true rates of each second. The harm ends with the hold, so an oracle that has
not alarmed by then counts with the hold's excess. That understates it, and needs no second run. [The results](../docs/site-node.md#results) have both variants: only the one that tolerates a doubling could meet the limit on needless holds.

## Second tuning

The event streams of 997 good outages at 1,400 robots, and of 156 harmed ones, were recorded once and replayed through each variant. The recorder was not kept.

| One change each | Needless holds | Median excess | Upper quartile | No hold |
|---|---|---|---|---|
| None | 50 | 29 | 67 | 8 |
| Strength 5 instead of 7 | 58 | 23 | 47 | 7 |
| Tolerated ratio 1.8 instead of 2.2 | 69 | 21 | 41 | 4 |
| A prior of 10 events for the level, instead of 3 | 54 | 25 | 55 | 8 |
| A quiet shift from the sum of the other metrics | 51 | 25 | 63 | 8 |
| 60 effective events instead of 200 | 39 | 29 | 68 | 12 |
| Strength 20 instead of 13 in a part of the site | 42 | 31 | 74 | 10 |
| More repeats before robots count as faulty | 50 | 29 | 67 | 8 |
| Baselines lowered to the counters' totals | 51 | 26 | 63 | 10 |
| The last, with strength 6, 100 events, a prior of 10, and x1.5 in a part | 35 | 23 | 49 | 12 |

- **The last row was built without the lowered baselines.** The counters can be far older than a metric, and the baseline would then be far too low.
- Parts of the site caused 30 of the 50 needless holds, and 19 of the 148 right ones. The simulator's lasting changes give a cohort x5, and the outage doubles that.
- With the other metrics thinned by half, so that only takeovers double, the last row holds 12% of the outages, and the former constants 20%.
- On new seeds the gain is within the noise: two runs had medians of 32 and 44 before it, and two had 30 and 25 after it.

## A false rollback

In one of 30 trials, a flood in one small cohort of a good model held a site of 205 robots, and marked each as flooded. The probe assumed 20 events a second,
took 26 events of four robots in its return for the same flood, and rolled back when they ended. The mark now needs half of the site's robots.

## Third tuning

Each row has 160 trials of `drawn-harm.yaml` with seed 11, and about 1,260 good outages in a denser variant of `good-life.yaml`. Medians of excess incidents differ by about 3 by chance.
The first row has 200 trials. The last three also have the periods that stop at bounds.

| Variant | Until the hold | After it | In all | Cost |
|---|---|---|---|---|
| Before | 23 | | 60 | 3.3% needless holds |
| A test of every window, without the posterior odds | 15 | 37 | 61 | 61% needless holds: it lacks the model of shocks |
| Tolerated ratio 1.9, strength 5.5 | 22 | 30 | 59 | |
| The same, with returns half as often; a quarter as often | 22 | 27; 23 | 54; 53 | The verdict takes 1.5 and 2 times as long |
| A prior onset rate of 4e-6, strength 5 | 19 | 27 | 53 | 4.7% needless holds |
| The same, with rarer returns that have no washout | 19 | 16 | 42 | With an undeclared warm-up of x3, 8 of 60 good models were rolled back, against 1 |
| Rarer still, and a level of 0.001 | 19 | 13 | 39 | The error budget has no such share left |
| No washout only from odds of 7 to 1 | 19 | 22 | 49 | Periods on the old model alone reach those odds, and a test with a warm-up then got no clear |

None is built. On the new seed 494001, the higher prior and strength 5, with a pace of 0.05 to 0.08 for these probes and with washouts, gave 26 until the hold and 54 in all, against 31 and 70 without.
A variant with the same detector placed 40 needless holds in 965 outages (4.1%). That change is worth adopting, but has had no complete run of the seeded simulation.

## What remains

The probe costs as many excess incidents as the outage. Its exact test needs about 8 nats and starts from nothing, because the node's evidence has no randomization.
The washouts are 40% of its cost. They could be skipped safely if the gate saved what the first minute after the rollout's own switches had shown.
