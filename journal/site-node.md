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
| **The same, with at most 200 effective events, and at least 12 in a part of the site** | 2.9 to 4.8% | 3.7 to 5.6% | 22 | 52 s |

- Raising the baselines did nothing: the site's level follows the other metrics, and cancelled the margin.
- Higher odds left a floor of about 6%. A frequent metric shows a change of shift before the level, with its memory of 30 minutes, has followed.
- The next floor came from windows of hours, in which a baseline's error of 20% is significant, and from obstructions in rare metrics.
- A fixed lower bound of 0.7 for the level held 6 of 10 outages in which only takeovers doubled and another metric was below its baseline. The level now falls only if all frequent metrics show it.

## Results

The table above predates the gate's final thresholds. These runs of `koru gate evaluate scenarios/gate/outage/FILE --set fleet.robots=2000` have them, and new seeds.

| Scenario | Trials, seed | Result |
|---|---|---|
| `good-life.yaml`, 3 days | 18, 9101 | 3 holds in 201 outages (1.5%). No rollback, but the holds started no probe in this run |
| `drawn-harm.yaml` | 40, 9201 | 36 sites were held, and one model escaped. Median excess: 32 incidents until the hold, and 73 with the probe after the reconnection |
| `site-x10.yaml` | 4, 9301 | Held after 56, 70, 84 and 164 s, at sites of 124 to 163 robots |

A CUSUM that knows the site, metric and factor, and alarms in 5% of the outages, has a median excess of 15 to 18 if it must tolerate a doubling, and 7 to 8 if not.
That was simulated on Poisson events with 100 to 500 expected in an outage. So the hold costs two to five times as much as that detector, and the probe more than doubles it.

With 24 real agents behind a stopped proxy (`tools/robot_check/test_site_node.py`), a command moved all within 0.2 s. A flood took 6 to 18 s in four runs, including a restart of
the node. The page came 3 s after the reconnection, and the probe 5 s later. One run lasted until the rollback, after 492 s: a flood's first return follows 330 to 500 s of quiet.
