# Late harm

## Problem

The gate's tests date events by their arrival, so they [ignore data that is over 60 s old](late-evidence.md). After an outage, that is all data.
A model that tried `9eedafde` as a new user had 180 collisions stored [without any reaction](bugs/late-harm-is-ignored.md).

## The data

| Option | Result |
|---|---|
| Feed late events to the live detectors | Not built. Hours arrive within seconds, so every replay would be gross harm |
| Cumulative late counts and working time for each cohort | Not built. Three minutes of harm vanish in four hours, and one faulty robot cannot be told from a cohort |
| Query the stored reports after a reconnection | Not built. It decodes 32 million reports a second time for one replay of 3,000 robots |
| **Buckets of 5 minutes, with a bit for each robot, metric and 10 s** | Built |

Robots replay at different speeds, and the newer part of a backlog can precede the older. A debounce needs order, but bits do not: the gate
debounces them when it reads them. A bucket takes 16 bytes for each robot and metric with an event. Partitions keep them for two hours, so only the leader runs the test.

## The test

There are no controls, and the outage may have raised the incidents itself. The null hypothesis is therefore the worst that the simulator's nuisance can give
([table](../docs/late-harm.md)), and a finding needs a log likelihood ratio of 10 against it. These constants were set from the nuisance's ranges before the first run, and not tuned.

`koru gate evaluate scenarios/gate/outage/good-replay.yaml --trials 6 --trials-per-fleet 2 --seed 7001`: 902 site outages of three hours with doubled incidents, which is
about 41 replays of 3,000 robots. One started a probe and paged, for a cohort with 667 pick failures where 83 were expected. No trial was rolled back.

In `LateHarmTest`, x10 for 40 minutes, a flood of 3 minutes and x30 in one cohort each page and start a probe within 5 s of their arrival, two hours after their end.

## Pages for good models

Later seeds paged in 2 to 4 of 900 site outages, and in 2 of 12 replays of 3,000 robots. The counts of the other metrics showed two shocks at once (x30 in all metrics for
5 minutes) and a lasting change of a cohort (x7 in all for three hours). Nothing in one site's late data separates those from harm of the same size.

| Change | Result |
|---|---|
| The null hypothesis includes a lasting change of x3 in a site or x5 in a cohort, and two shocks | No finding in 60 replays |
| A cohort's level is at least its site's | A test had found a cohort without picks, in which the site's shock showed in only one metric |
| The level omits metrics without any event | A guessed baseline had diluted it. With all three, no finding in 100 replays of a new seed |

The price is that all metrics must rise x10 instead of x5 over four hours. The timely detectors find a smaller rise that continues.
