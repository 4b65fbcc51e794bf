# The cost of a late block

## Problem

At `9eedafde`, the partition threads of a fleet of 100,000 robots needed 3.4 times the CPU time per report of `7ed38c35`, and two of three
runs never ended ([where the time goes](where-time-goes-9eedafde.md)). A block whose first report was over 2 s old decoded and encoded its robot's
timeline twice, and then rebuilt the robot's snapshot message. The 2 s summary period of large fleets nearly used up that limit, so any queue made every block
nine times as expensive, which lengthened the queue.

## Options

| Option | Result |
|---|---|
| Raise the limit to 4 s | Removes the steady cost. The cliff moves to a queue of 2 s, and the overload still sustains itself: two of three slowed runs collapsed |
| Keep each timeline decoded | Not built. 128 runs take 5 kB instead of 600 bytes, which is 300 MB in a partition of 62,500 robots, and each block still follows four pointers |
| Reproduce the result of level 6 lazily, without a new level | Not built. The conditions under which a block only lengthens the last run depend on five rules, and a mistake would make replicas of two releases diverge |
| **An open period in the robot's row** | Built, from feature level 7. A block extends the period if it has the same boot and model, and is adjacent in time. The period enters the timeline with the next status or another period. Queries merge it into a copy |

Adjacency is by time and not by sequence number, because a spool sends its newest block first, and because consecutive reports can be hours apart.
A prompt block still opens no period. Otherwise a wall clock that is ahead for a moment would date evidence of every robot in the future.

## Each change by itself

`BlockCostBenchmark` in the tests of `koru-ingest`: microseconds to apply one robot's summary and its block of 20 reports, with warm caches, on one
AMD EPYC core. One run each.

| Delivery | Rules of level 6 | Open period | Scoring from the sums, and ranges in the row |
|---|---|---|---|
| Prompt | | 0.72 | 0.78 |
| 2.5 s in a queue | 6.72 | 0.77 | 0.80 |
| 9 s, so the block is split into a late and a timely part | | 2.23 | 1.87 |
| 12 s | | 0.82 | 0.78 |
| 20 s, and its summary has expired | | 2.41 | 0.77 |
| A duplicate | | 0.70 | 0.57 |
| Prompt, with a new status | | 4.39 | 4.10 |

- A block without events and named metrics is scored from the sums that the gateway computed. It was decoded three times.
- All columns rebuild at most 8,000 robots' snapshot messages a second, and the rest at a capture. Each costs about 1.5 µs, and was paid for every irregular block.
- The split remains more expensive, because it stores two blocks. Only a queue between 8 and 10 s long causes it.

## At 100,000 robots

`load/growth-100k.yaml` with `live.releases=[scripted]`, `history.duration=1d` and `effects.0.onset=30s`, seeds 9201 to 9203, alternately on one machine of 32 AMD EPYC cores.
The threads' CPU time is that of the whole run, from `/proc`. No run had a violation. The host delayed the first run of `7ed38c35`.

| | `7ed38c35` | `4b617b3c` | Required |
|---|---|---|---|
| Reports/s | 957,800; 957,400; 958,400 | 958,800; 958,600; 958,900 | 950,000: met |
| Freshness p99, ms | 497; 179; 289 | 501; 441; 437 | 250: **missed** |
| Partition threads, µs per report | 1.19; 0.93; 0.96 | 1.31; 1.23; 1.27 | No more: **missed** |
| All servers in the storm, cores | 5.7; 5.1; 5.3 | 6.0; 5.8; 5.9 | |
| `evidence_to_revert`, ms | 1,754; 666; 707 | 1,016; 1,303; 1,654 | |

`9eedafde` had needed 3.05 µs, for 756,000 reports/s. Between the waves of the storm, the p99 of each 5 s was 132 to 186 ms, against 101 to 117. The rest of the p99 comes from the rollback's wave
of statuses, in which the simulated robots also lagged by 0.6 to 1.0 s. `4b617b3c` counts activations as well.

## With applying slowed twofold

The same runs with seeds 9211 to 9213, and `PartitionStateMachine.apply` spinning for as long as it had taken, in both commits.

| | `9eedafde` | `598dfc2c` |
|---|---|---|
| Connected, rolled back and ended | 0 of 3: no acknowledgements, and 25,000 dials a second | 3 of 3, with the usual number of dials |
| Reports/s | | 995,000; 983,000; 975,000 |
| Freshness p99, ms | | 7,455; 2,207; 3,023 |
| Violations | | **2; 5; 4** |

The kinds of those violations were not recorded. A further run to read them reached its timeout of 215 s, on a host that delayed it. That commit had a bug, since fixed in `1e2e53ea`, which flagged a few timely
reports as late. Whether it explains them is not known, so repeat this run.

## Later runs

The same scenario and machine. *Host wait* is the time for which the machine's cores waited for its host, in seconds per run. A run has about 4,000 CPU seconds.

| Code | Seed | Host wait | Reports/s | Freshness p99, ms | Partition threads, µs per report | Robots' lag, s | Violations |
|---|---|---|---|---|---|---|---|
| `f0891209`, under a profiler | 9311 | 50 | 959,000 | 719 | 1.50 | 1.2 | 0 |
| The same without it, slowed twofold | 9312 | 4 | 986,000 | 2,559 | 2.65 | 1.1 | 0 |
| The same, not slowed, on Java 25 | 9313 | 1 | 966,000 | 995 | 1.35 | 0.9 | 0 |
| Paced downloads, timelines without streams, and the [array of sessions](gateway.md#side-by-side-at-100000-robots); servers under a profiler | 9331 | 7 | 959,000 | 559 | 1.43 | 1.5 | 0 |
| The same, with only the robots under it | 9332 | 1 | 959,000 | **313** | 1.14 | 0.7 | 0 |
| The same with components, under a profiler | 9341 | 275 | 962,000 | 1,775 | 1.77 | 2.4 | 0 |
| Shortly after `5d66ae1e` | 9701 to 9703 | 1,229; 561; 501 | 950,000; 943,000; 955,000 | **2,655; 4,127; 2,783** | **1.97; 1.76; 1.77** | 5.1; 5.6; 5.0 | **4; 614; 26** |
| `9eedafde`, alternately with those | The same | 905; 448; 365 | None ended within 235 s. One collapsed, with 3,000,000 dials | 1,400 to 7,200 per 5 s in the other two | | | Not checked |
| With the fix below, slowed twofold | 9801 | 8 | 977,000 | 2,639 | 2.71 | 1.5 | 0 |

The three changes were not measured apart, except that pacing cut the p99 of the storm's first 5 s from 1,231 and 1,367 ms to 269 and 259. The violations led to
[a fix](bugs/delayed-acknowledgement-ages-reports.md). The last runs do not separate the host's delay from the cost of later features: the robots' threads used 12.4 to 13 cores in them,
against 8.0 in seed 9332 and 8.5 for `9eedafde` in between. They used 10.2 on a quiet host in seed 9801. So the agent has probably become more expensive, and needs a profile.

**What stands in the way.** Between the waves, the p99 of each 5 s is about 145 ms. The rollback adds 15 CPU seconds in the servers and 21 in the simulated robots, of which 6 are their compilers.
The storm leaves 18 cores, so the machine is saturated for over a second, which is 2% of the storm. In the partition threads, statuses took 22% of a whole run before these changes.
Most of the rest of a status is the parsing and writing of the timeline's message.
