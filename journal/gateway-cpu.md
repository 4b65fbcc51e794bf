# The gateways' CPU time, and the last robots of an order

## Problem

At 1,000,000 robots the servers used 7 to 9 µs per report against a target of 4.3, three quarters of it in the gateways. At 42,000, the last 1% of the robots got
an order 200 to 700 ms after the 90% ([measurements](where-time-goes-regions.md)).

A profile of three gateways with 5,000 robots each, a summary period of 2 s and 16 partitions (async-profiler, with the kernel's stacks) divides the connection threads' 58 µs per frame:

| Part | Share |
|---|---|
| Answering the frame, of which the `send` system call has 26 points | 39% |
| Heartbeats of standbys, and the scan of the sessions | 8% |
| Sleeping and polling | 8% |
| `recv`; TLS; Netty's pipeline | 4; 9; 10% |
| Parsing; validating and forwarding; completing batches | 7; 9; 3% |

## Each change by itself

| Change | Measurement | Kept |
|---|---|---|
| Answer every second frame | 13 gateways of one cluster with 7,700 robots each, seed 9915: 239 to 266 millicores in the connection threads of the six without it, and 199 to 213 in the seven with it. **18% less** | From 250,000 robots on |
| A heartbeat behind an unacknowledged revert | [Below](#a-lost-order): 180 to 410 ms sooner | Yes |
| Two connection threads or one, instead of four | Seed 9914: 246 to 253 millicores with four, 177 to 202 with two, and 99 to 135 with one. But robots left the slower gateways during the downloads. Divided by its canaries, one gateway of each kind used 50, 44 and 65 µs a second | No |
| The agent skips the guards for a report without events, and builds no maps for one component | Guards and sources had 20% of the simulated robots' samples at 15,000 robots, and then 4% at 100,000 | Yes |
| Digests are checked without a regular expression | It had 6% of what a rollback adds to the robots' samples. Not measured afterwards | Yes |
| A simulated robot's thread polls its sockets after every 1,000 reports | The last revert came after 1,818 ms, against 1,983 to 2,681 in three other runs. But the freshness p99 then stayed at 350 to 520 ms. That run also had the fewer threads | No |
| The partition prefetches the counts of every component | Three components cost 1.80 times the partition threads' time of one before, and 1.77 after | No |

**Fewer answers.** The gateway permits the delay in each acknowledgement, and only to an agent whose `Hello` accepts it, so earlier agents keep their period. The first version
requested every answer for 20 s after any queueing delay above 180 ms. An overloaded gateway would then have had more work, so now only a robot whose block waits for its budget does.
The price is that a robot without events notices a frozen gateway 1 s later on average, and holds each report 1 s longer. One more summary can also be stored but unacknowledged when
a robot loses contact, and `ActivationTimelines` takes each for one second instead of two.

The delay first applied from 100,000 robots on. Six such runs had no violation, but the storm's rate counts the reports that are acknowledged within its 60 s, and fell from 959,000
to 949,000 and 952,000 in two of them. The saving there is half a core, so the threshold rose. The simulator counts a robot as stale 2 s later when the delay applies.

**A summary period of 4 s** would halve every cost per frame. It was [built later](summary-period.md#a-double-period-from-250000-robots). The second packet below has since been [limited](rollback-burst.md).

## A lost order

An order is a lone packet on an idle connection, so only a timer repairs its loss. If a second packet follows, the robot's selective acknowledgement reports the gap.
`benchmarks/lost-order/run.py` sends one order to 2,000 real TCP connections through a device with delay and 5% loss. The cells are the milliseconds to the median of the slowest 5%, and to the third last. One run each.

| Round trip; earlier samples of it | Alone | `TCP_RTO_MIN_US` of 50 ms | **A second packet** | Both |
|---|---|---|---|---|
| 30; 20 | 255; 494 | 117; 215 | 62; 307 | 63; 161 |
| 130; 20 | 416; 772 | 267; 465 | 237; 587 | 235; 425 |
| 130; 4 | 458; 828 | 438; 467 | 235; 652 | 234; 570 |
| 230; 4 | 818; 1,529 | 654; 1,238 | 411; 850 | 412; 999 |

A lower minimum does little on a standby, whose few samples leave a large variance, needs a recent kernel, and would retransmit after every pause of a wireless link.
The gateway sends its second packet after 20 ms, behind all orders of its thread, and only if `TCP_INFO` shows unacknowledged data, so a near robot gets none. The experiment sent it at once.
A second loss on the same connection still costs a timeout.

## Three components

`report-storm` and `component-storm` with 42,000 robots ran at the same time on 16 cores each, once (seed 9901). The figures are millicores of all servers.

| Time into the storm | One | Three | Ratio | What rose |
|---|---|---|---|---|
| 8 to 23 s | 3,298 | 5,222 | **1.58** | The threads that serve models, by 1,171: the robots still download three candidates |
| 60 to 75 s | 2,925 | 3,184 | 1.09 | The partition threads, from 293 to 520 |

So the storm itself is within the aim of 1.2, and the downloads are not. Each download has its own TLS handshake, of about 1.1 ms in the gateway. The partition adds each summary to one set of counts per component,
and most of that time is cache misses in `PartitionCounter.addWork`.

## 100,000 robots on one machine

`benchmarks/large-fleet` with seeds 9921 to 9923, alternately on 32 AMD EPYC virtual cores. The first two runs are of `b3741cee`, and the third of `46757c1f`, on another such machine. No history had a violation.

| | `7ed38c35` | Now | `9eedafde`, one run | Required |
|---|---|---|---|---|
| Reports/s | 960,100; 959,500; 960,600 | 959,300; 954,800; 959,400 | 638,200 | 950,000: met |
| Freshness p99, ms | 659; 167; 265 | 723; 483; 679 | 2,799 | 250: **missed** |
| Partition threads over the whole run, µs per report | 1.12; 0.90; 1.03 | 1.43; 1.29; 1.35 | 3.26 | No more than `7ed38c35`: **missed** |
| The same in the storm before the harm, cores | 0.46; 0.39; 0.45 | 0.43; 0.41; 0.44 | 1.68 | |
| Simulated robots in that time, cores | 6.8; 5.9; 6.6 | 9.1; 9.0; 8.8 | 6.7 | |
| `evidence_to_revert`, ms | 1,080; 690; 1,359 | 1,450; 2,075; 2,161 | 1,666 | |

So the partition's steady cost is that of `7ed38c35`, and its excess is outside that time. The simulated robots still cost 40% more than those of `7ed38c35`, and the last revert is later.
With applying slowed twofold (`2768c819`, seed 9916, one run), the fleet connected, acknowledged 963,000 reports/s with a freshness p99 of 3,983 ms, and had no violation.

### The rollback

The storm leaves about 17 of 32 virtual cores, and the rollback saturates them for 4 s. The guess was that late answers made robots swap or dial their gateways. A profile of those 4 s (seed 9913)
has no `Hello` among its larger entries, and the rate of dials does not rise. It adds these CPU seconds to the storm:

| Threads | CPU seconds | For |
|---|---|---|
| Simulated robots | 20 | Orders, switches, and a directive for every robot |
| Their collector | 10 | Cycles that this allocation starts |
| Gateways' connections | 9 | Mostly the 100,000 directives that follow the orders |
| Optimizing compilers | 7 | Code that first runs now |
| Partitions; the servers' collectors | 5; 4 | Statuses, each of which rewrites a timeline several times |

A 99th percentile of 250 ms over the storm's 60 s allows 0.6 s of such load, and the orders alone need 0.7 s to reach 90% of the robots. Two thirds of this work is the load generator's.

## What stands in the way

1. **4.3 µs per report** needs about 40% less than at 1,000,000 robots, and the fewer answers give about 9% of all servers' time. The remaining profile is flat. Bypassing `SslHandler` and the pipeline would save
   at most a sixth of the connection threads. Only fewer frames can close the gap, which needs a gate that accepts a longer period.
2. **Downloads** need a handshake each. They have been [paced](gateway.md#side-by-side-at-100000-robots) since the run at 1,000,000 robots. Resuming the TLS session of the robot's connection was not tried.
3. **The freshness at 100,000 robots** needs the robots on other machines. Spreading the directives that only cancel a download over 10 s would shorten the saturation, and was not tried.
4. **The fan-out** [takes as long as nats-server's](../docs/performance.md#fan-out). Both make one system call per receiver, which on loopback includes the receiver's TCP.
