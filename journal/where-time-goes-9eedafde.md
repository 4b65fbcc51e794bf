# Where the time goes, at 9eedafde

**The machines mostly wait.** For local harm they wait for statistics, for minutes to hours ([the information limit](information-limit.md)). For wide harm
they wait for the report partitions, because the gate sees an event only after a majority has fsynced it. Without that majority it sees nothing.

The questions for separate machines were: where does the time go on a real network; what does a lost region or sick storage add; and does
this commit still hold 1,000,000 robots? Every earlier run on separate machines had no network delay.

## Set-up

`load/growth-42k.yaml` (seeds 9101 to 9103) on 19 machines, and `load/growth-1m.yaml` (seed 9104) on 208, with `live.releases=[scripted]`. Takeovers rise tenfold on half of the fleet during a storm.
The *regional network* has servers in three regions, warehouses 25 to 230 ms away, and 0.5% loss.
Traffic is tunnelled on the machines' own cores, and their speeds differ by up to a factor of 2. The 42,000-robot histories had no violation. The larger one was not checked.

| Robots | Coordinator and controllers: cores | Ingest: machines x cores; partitions | Gateway machines x cores; processes on each | Worker machines x cores | Minutes | Core-hours |
|---|---|---|---|---|---|---|
| 42,000 | 4 | 3 x 4; 1 | 6 x 4; 1 | 6 x 6 | 4 (four rollouts) | 6 |
| 250,000 | 6 | 4 x 8; 4 | 17 x 7; 2 | 27 x 6 | 7 (three) | 41 |
| 1,000,000 | 8 | 18 x 5; 16 | 66 x 7; 2 | 120 x 6 | 11 (two, and a fault) | 245 |

Each server role is split evenly over three regions. Half of the workers are in the first row, a third in the second and a sixth in the third. The coordinator has no delay to anyone, because it is the clock.

| Round trip, ms | east | west | europe | Loss, each way |
|---|---|---|---|---|
| US warehouses | 30 | 50 | 110 | 0.5% |
| European warehouses | 95 | 155 | 25 | 0.5% |
| Asian warehouses | 190 | 130 | 230 | 0.5% |
| east | | 65 | 85 | |
| west | | | 145 | |

## Phases

Milliseconds; the range of the rollouts. A robot's switch adds 200.

| Phase | 42,000, no delay; 4 rollouts | 42,000, regional; 4 | 1,000,000, regional; 2 |
|---|---|---|---|
| Onset to the reference gate's alarm | 1,329 to 2,398 | 1,012 to 1,520 | 728; 971 |
| That alarm to the first order | -458 to 132 | **392 to 574** | **1,975; 3,645** |
| Order to half of the robots | 46 to 58 | 119 to 140 | 207; 211 |
| to 90% | 85 to 105 | 185 to 235 | 332; 334 |
| to 99% | 113 to 131 | 214 to 282 | 449; 502 |
| to the last | 118 to 160 | **630 to 646** | **1,027; 1,029** |
| Worker processes finished after the order: half; 90%; last, of one rollout | 97; 117; 118 | 514; 635; 639 | 553; 748; 1,029 |
| `evidence_to_revert` | 250, in the one that has it | 1,031 to 1,220 | 3,004; 4,672 |
| Its limit | 30 | 180 | 190 |
| `onset_to_revert` | 1,421 to 2,853 | 2,416 to 2,920 | 4,540; 5,600 |

The limit is the farthest robot's one-way delay to the best-placed controller and back (2 x 77 ms), plus 30 µs per order over all gateway cores.
Two paths per order would leave about one robot in 40,000 with a lost packet. The first phase is near its own limit, as the test needs about 50 events.

## Use of the machines, from the onset to 90% of the robots

Shares of all cores in the second rollout. *Network* is the kernel and the tunnel. The rest is steal time and iowait, of which iowait is under 2%.

| Role | 42,000, regional: Java; network; idle | 1,000,000: Java; network; idle | Disks busy | Waits for |
|---|---|---|---|---|
| Controller | 7; 4; 89% | 15; 10; 74% | 0% | Counts from the partitions |
| Ingest | 9; 6; 77% | 46; 19; 32% | 9%; 3% | A round trip to its replicas. At 1,000,000, its 48 partition threads are the likely bottleneck: 41 cores |
| Gateway | 13; 24; 58% | 14; 26; 56% | 1%; 2% | Acknowledgements, and then the order |

**The last robots** were 360 to 580 ms behind the 99th percentile in the regional runs of that table, and 5 to 32 ms without delay or loss. That fits one TCP retransmission, while the standby's copy is held for up to 400 ms (inferred).
At 1,000,000 robots, the gateways also retransmitted 4 to 5% of their packets in those seconds.

## Faults, on the regional network

One rollout each. The faults of the first three rows began 1.5 s before the onset.

| Robots | Fault | Result |
|---|---|---|
| 42,000 | The partition leader's region is cut off | `onset_to_revert` 5.6 s |
| 42,000 | The controller leader's region is cut off | 4.6 s |
| 42,000 | Two of three ingest nodes are cut off | **No rollback until they returned.** The lease ended the harm after 117 s; a promoted model has none. Robots dialled 4,000 times a second throughout. The backlog then drained at 300,000 reports/s, less than a storm |
| 42,000 | Ingest disks at 100; 20 operations a second | 2.7; 4.5 s |
| 42,000 | A further 3% loss and 40 ms jitter from the robots | 3.2 s, but only 300,000 reports/s and a freshness p99 of 2 s. The same followed each healed cut |
| 1,000,000 | None | **The storm is not sustained:** 1 to 9 million reports/s, a freshness p99 of up to 6.8 s, and about 125 partition elections. The servers used 100 Java cores, against 43 at f741acb2 without delay |
| 1,000,000 | One region is cut off, between rollouts | **Collapse.** Six of 16 partitions had all replicas there, so 375,000 robots were unwatched. Robots dialled 250,000 times a second, and the other partitions' freshness p99 reached 25 s. The next rollout was refused, which ended the run |

## A regression since 7ed38c35

`load/growth-100k.yaml` with seed 9105, `live.releases=[scripted]`, `history.duration=1d` and `effects.0.onset=30s`, alternately on one quiet machine of 32 cores, with the threads' CPU time from `/proc`:

| | 7ed38c35, three runs | 9eedafde, three runs |
|---|---|---|
| Partition threads, µs per report | 0.87 to 0.93 | **3.05; two runs had not ended after 400 s** |
| Reports/s | 959,000 | 756,000 |
| Freshness p99 | 144 to 227 ms | 3,247 ms |
| `evidence_to_revert` | 477 to 805 ms | 2,000 ms |
