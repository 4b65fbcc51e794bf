# Ingest CPU

## Problem

In a storm of 420,000 reports/s, all replicas together should use about 1.2 cores, and half the CPU that Kafka needs. The
first version used 1.6 cores (`benchmarks/ingest/run --variants koru_with_summaries`).

My estimate for applying entries was 0.12 cores: 252,000 frames/s over both lanes and three replicas, at about 0.45 µs
each. I expected report decoding to come next. `perf` showed otherwise. Applying took 0.48 cores, mostly in loads of robot
state, which is visited once a second and is never in the CPU cache. System calls took 26%, at 10,000 thread wake-ups per
second. Decoding was about 2%. Cost follows frames and replication rounds, not reports.

## Options

Each row is one run beside a simultaneous run without the change, on a busy 32-vCPU host. Three reference runs agreed
within 1%. A fourth, beside the combined change, was starved of CPU and used 1.37 cores.

| Change by itself | Cores | Kept |
|---|---|---|
| Start a replication round at most every 40 ms | 1.62 to 1.24 | Yes. p99 rose from 13 to 47 ms, against a budget of 250 |
| Cache each boot's stream index, saving a hash lookup | 1.62 to 1.53 | Yes |
| Prefetch a batch's robots in a separate loop | 1.60 to 1.54 | Yes |
| All three | 1.37 to 1.07 | |

On top of those, on the same host and then alone on a slower 8-vCPU machine, whose reference was 1.97 and 2.04 cores:

| Change by itself | Busy host | 8 vCPUs | Why it was not kept |
|---|---|---|---|
| 80 ms between rounds | 1.16 to 0.98 | 1.86 | Adds 40 to 60 ms to the p99 of the rollback path |
| One event loop for sockets and all partitions | 1.13 to 1.05 | 1.75 | Caps a node at one core, and one partition's snapshot stalls the others |
| Send the commit index only with the next append | 1.14 to 1.09 | 2.01 | The gain did not repeat |
| Transparent huge pages | 1.12 to 1.07 | 2.09 | The gain did not repeat |
| Parallel collector instead of G1 | 1.13 to 1.05 | 1.90 | p99 doubled on the small machine |

The partition count matters more than any of them. With 42,000 robots, 1, 3 and 12 partitions used 0.70, 1.14 and 1.75
cores, at a p99 of 43 to 48 ms.

## Kafka

The target of twice Kafka's efficiency is **missed**: the ratio of medians was 1.12 before the redesign below. Single runs on one
faster machine, in cores:

| Input | Koru | Kafka |
|---|---|---|
| 420,000 reports/s | 0.80 | 0.93 |
| The same with zstd instead of lz4 | | 1.05 |
| The same with one record per report | | 1.27 |
| The same with a 5 ms linger instead of 50 ms | | 1.60 |
| One partition | 0.45 | 0.41 |
| 4,200,000 reports/s | 1.02 | 0.97 |

Against the 5 ms linger Koru is twice as efficient, but that is not a tuned Kafka. With equal batches, both pay mainly per
round. Koru also encrypts, and parses, deduplicates and compresses on all three replicas, which is what lets a follower take
over at once. Kafka's brokers only append, and one consumer does the rest.

## Large partitions

With 250,000 robots in three partitions, each node holds every robot. Capturing a snapshot then stalls a partition for a
median of 61 ms, and garbage collection takes a third or more of the CPU at a 1,400 MB heap. The load needs about 7 cores.
At 125,000 robots the p99 was 67 ms, hence the advice of 42,000 robots per partition.

The 250,000-robot load saturated the 8-vCPU machine, and its totals never converged. The generator had no limit on batches
in flight, and reading the overload path revealed a livelock in the server. When the log refused a summary batch, that
refusal overtook the acknowledgements of earlier batches, so the client reconnected and resent all of them. A simulated
backlog confirmed it, with 0 of 81 batches acknowledged. Summary responses now keep their order. The unlimited generator
still overloaded that machine afterwards, so it got the gateways' window of 8 batches. With both changes the totals are
correct on the 32-vCPU host. The run was not repeated on the small machine.

## Redesign: columns, array rows and shared rounds

The whole cluster had to fit three cores, which left ingest about 0.6. My roofline for one replica's bulk lane was 0.035
cores: 0.015 for moving 3 MB/s through TLS and the log, 0.01 for 42,000 blocks at 0.25 µs, and 0.01 for zstd and wake-ups.
The result is 0.09.

Each row compares simultaneous runs of the `koru` variant, one each, on a host at a load average of 30 to 90. Differences
under 0.03 cores are noise.

| Change by itself | Cores | Kept |
|---|---|---|
| Gateway batches every 100 ms and in phase, instead of every 40 ms | 0.50 to 0.51, but not simultaneous, and the new workload also shuffled the robots' arrival order | Yes, for the gateways' fewer requests. Its own gain is unproven |
| One partition instead of three | 0.61 to 0.42 | Yes, as the default for three nodes |
| No hash table of streams, and a counting sort in the segment encoder | 0.51 to 0.47 | Yes |
| Columnar batches, one array row per robot, and a decoder that does not allocate | 0.38 to 0.30 | Yes |
| Transparent huge pages | 0.30 to 0.33 | No |
| Raft ticks and heartbeats at half the rate | 0.23 to 0.24 | No |
| The commit index only with the next append or heartbeat | 0.23 to 0.24 | No |
| A snapshot every 96 MiB instead of 32 | 0.23 to 0.24 | No |

With summaries, three simultaneous pairs of the old and the new version used 0.91, 0.84 and 0.90 cores against 0.52, 0.43
and 0.52. The price is freshness: its p99 in a 10,000-robot storm is about 150 ms. The old version had 89 ms at 42,000.

Leaving a segment's streams in arrival order took 3.96 bytes per report. Sorting them by robot id gives 3.70. The earlier
3.4 came from a test whose robots reported in id order.

I expected this to reach twice Kafka's efficiency. But Kafka gains as much from the same partition count, batch format and
decoder, and its consumer now deduplicates with one array lookup. It fell to 0.26 cores, so the ratio is 0.98. Simultaneous
runs on saturated cores gave 1.2 and 1.35. A linger of 0 or 10 ms, and lz4 or no compression, all used 0.29 to 0.31 there.

A profile of the bulk lane after 95 s, in millicores over three replicas: partition thread 150, JIT compilers 70, segment
encoding 34, Raft sockets 34, garbage collection 29, log writes 17, gateway sockets 12. Twice Kafka means 130 in all, which
only applying and compressing on a single replica could approach. That gives up immediate failover, so it was not built.
Neither was an immediate round for summaries with events: in a wide stage every batch has one, and in a narrow stage it
would save about 50 ms of a delay of seconds.

Higher loads were not measured reliably. At a load average of 29, 4,200,000 reports/s took 1.23 cores (p99 129 ms), and
125,000 robots in one partition 1.84 (176 ms). In three other runs of each, at low priority beside other jobs, the p99 was
0.7 to 14 s, and two of the three fell behind the offered rate. CPU starvation is the likely cause. Totals were exact.

## Steady state, and work that only one node has to do

The ratio of 0.98 was measured after 120 s, which is still warm-up. With ten rounds a second, most methods take many minutes
to reach the optimizing compiler. In millicores, with the C2 compiler's share in parentheses:

| Minute | 2 | 3 | 5 | 9 | 15 | 20 |
|---|---|---|---|---|---|---|
| Koru | 409 (101) | 262 (39) | 228 (7) | 257 (14) | | |
| Kafka | 397 (115) | 275 (53) | 277 (57) | 306 (49) | 227 (11) | 205 (4) |

The benchmark now warms up for longer and pre-touches both systems' heaps. Lower compilation thresholds were no shortcut:
`CompileThresholdScaling=0.03` changed the other threads by about 8%.

Each row compares simultaneous runs with and without the change, on the same six cores, over 36 to 80 s. The figures are
millicores of the affected threads on all three replicas, without the compilers. Each kept change was measured on top of
those before it. Two runs of one build differed by 0.1 on the partition threads, and by 2 in total.

| Change by itself | Millicores | Kept |
|---|---|---|
| A single partition shares one thread with the Raft and gateway sockets | 156 to 144 | For the Raft sockets only |
| Heartbeats request a response every 200 ms, and carry the commit index | 144 to 136 | Yes |
| Bit-packed columns instead of protobuf varints | 129 to 117 | Yes |
| A segment inherits the stream table; a bit set of sites | 117 to 106 | Yes |
| Followers copy the leader's segment file | 149 to 125 | Yes |
| A snapshot every 64 MiB instead of 32 | 10.3 to 5.7 | Yes. It doubles the log's memory |
| The gateway sums each block, so replicas do not decode it | 109 to 97 | Yes |
| A replica's status is built without a stream | 88.6 to 85.0 | Yes |
| Two Raft ticks per wake-up while a leader is known | 107 to 102, with the rarer snapshots | No. It delays elections |
| A decoder with few branches, fused with counting | 96 to 91 | No. Not decoding at all gave 78 |
| Followers apply every 500 ms | 96 to 91 | No. It delays a takeover |
| Aliased protobuf parsing, and a direct buffer for log frames | 88.6 to 85.2 | No. Any retained field would retain its frame |
| zstd with `hashLog` 6 and `minMatch` 7 | 15.8 to 18.8 | No. Files also grew by 15% |
| Transparent huge pages, whole processes | 162 to 156 | No. Kafka went from 207 to 219, so it is within the noise |

Reading gateway batches on the partition's thread was a mistake (`0c014d0`, undone in `2728c01`). A batch that arrived during
a stall waited in the socket, and that time was missing from its age, its late flag and the freshness metric.

Sums from the gateway have a price: a replica no longer notices a malformed block that continues a robot's last range, if a
faulty gateway gave it a valid checksum. It still decodes every block that it may split, so such a block cannot halt it.
Decoding without a copy gained nothing by itself: a microbenchmark of validation took 94 ns per block with the copy, and
121 ns without it but with sums.

Kafka was tuned again, in four simultaneous runs after 400 s. The previous settings used 203 millicores, one I/O and one
network thread 175, follower fetches that wait 40 ms 208, and no compression 187. The benchmark now uses single threads.
With those, no compression used 245 beside 239. Kafka's consumer reads the packed columns and the sums too.

In one simultaneous pair on the same two cores, all changes together took Koru from 236 to 175 millicores, and in another,
with summaries, from 374 to 335. Against Kafka the three final pairs were 152 to 198, 153 to 195 and 167 to 239. The ratio of
1.30 **misses** the target. Kafka's compilers are slower to finish, so a longer run may lower it.

The roofline explains the miss. With 300 robots and the same ten rounds a second, Koru uses 68 millicores without the
compilers: about 550 wake-ups a second at 120 µs each, for ticks, heartbeats, TLS and fsync. Twice Kafka is 99, which leaves
31 for the data. Encoding and storing segments takes 18 of that, snapshots and collections 9, and about 50 go to applying
126,000 blocks a second and moving their bytes. Fewer rounds for the bulk lane would lower the benchmark's figure, but not a
cluster's, where summaries need the same rounds. So that was not built.

At ten times the storm the ratio is 0.91. Segment encoding then takes about 100 millicores, while Kafka's compression runs in
its producers and is not counted. With summaries, the gate's monitor is 40% of the partition threads, and over half of that is
its incident filter.

A run of 125,000 robots on two cores, shared with the generator, fell at least 56 s behind on the bulk lane during warm-up.
It then acknowledged 1.84 million reports/s with 1.53 cores, at a summary p99 of 759 ms, and its totals were exact.
docs/reports.md has the run on four cores.

## Stalls at 1,000,000 robots

The start of a rollout caused elections. A harness applied a 4.4 MB plan of 60,000 cohorts to a partition of 63,750 robots.
The table has the partition thread's CPU time in milliseconds, from one run on the loaded host.

| Step | Before | After | Change |
|---|---|---|---|
| History export | 63 | 19 | A worker parses and serializes the days |
| Start of a rollout | 324 | 125 | A worker parses the plan once per node, before the view is published |
| Next stages | 155, 217 | 52, 38 | The plan is no longer parsed for every configuration |
| First snapshot capture | 438 | 231 | |
| Later captures | 94 to 215 | 24 to 47 | An array copy, and cached robots, history and plan |

All are now below the shortest election timeout of 300 ms. They were not repeated on a cluster of that size.

## Replay

With 3,000 of 10,000 robots replaying 32.4 million reports, freshness p99 at the robots was 2.7 s with a node killed. The
following runs have neither the kill nor lost acknowledgements. Each is one run at a load average of 40 to 70.

| Version | p99 at the robots | Worst second's p99 at the leader | Replay |
|---|---|---|---|
| One bulk queue | 1,447 ms | | 7.0 s |
| A paced backlog queue, and a cheaper simulator | 1,263 ms | 833 ms | 12.7 s |
| Partly late blocks are sliced instead of re-encoded | 591 ms | 365 ms | 10.5 s |

The target of 250 ms is **missed** in the first three seconds, while the robots reconnect, send their whole backlog and
make the simulator lag by 0.3 s. For the rest of the replay the leader's p99 is 130 to 160 ms.

## Failover

With the leader killed in the benchmark, the slowest batch took 269 and 328 ms (0.9 and 1.6 s on saturated cores). A client
that polls a follower during the election, instead of reconnecting, gave 269 and 327 ms. It is in `5b38dc9` and was removed.
The 2.1 s of `ingest-killed.yaml` at 10,000 robots has another cause: the killed node also led the controllers, whose
successor waits 1.1 s for old grants to expire.

## Memory under faults

I suspected send queues for a missing peer. With a pre-touched 1,400 MB heap and a follower frozen for 30 s in a storm, direct
memory rose from at most 62 MB to 82 MB with three partitions, and from 42 MB to 52 MB with one. Peak RSS was 1.71 GB. So a
full heap explains 1.65 GB, and ingest does not explain the 2.2 to 2.4 GB of nodes with all roles.

## What is left of the gap to Kafka

At `3cc98cb`, after 480 s of warm-up, three pairs used 144 and 199, 155 and 215, and 151 and 205 millicores. The longer warm-up, not a code change,
may explain the ratio's rise to 1.38. A 40 s profile of `6cc81be` had 165 millicores, of which applying took 35, encoding segments 13 and
the compilers 19. With all three free, Koru would only just reach half of Kafka's time. The rest is spread over TLS, system calls,
fsync and timers. So no further redesign was tried: the whole gap is 0.05 cores, or 2% of a cluster in a storm.

## The last comparison with Kafka

The figures are from
commit `3cc98cb`, and the single runs from `58b26ee`, on a 32-vCPU AMD EPYC virtual machine with OpenJDK 17. Koru and Kafka ran at the same time, each on two cores
of its own, and swapped cores between runs. Other jobs saturated the remaining cores.

| 42,000 robots, reports only | Koru, cores | Kafka, cores | Ratio of reports per CPU-second | Worst p99, Koru / Kafka |
|---|---|---|---|---|
| 420,000 reports/s: median (worst) of three runs | 0.151 (0.155) | 0.205 (0.215) | **1.38** (1.35) | 27 / 52 ms |
| `--partitions 3`: one run, both on the same two cores | 0.234 | 0.353 | 1.51 | 61 / 97 ms |
| `--reports-per-second 4200000`: one run, 240 s of warm-up | 0.363 | 0.330 | 0.91 | 62 / 69 ms |

**Koru misses its target of twice Kafka's efficiency.** Kafka 4.4 gets the same batches with their sums, one per record. It
has three replicas, `acks=all`, `flush.messages=1`, lz4, a 10 ms linger, one I/O and one network thread per broker, and one
deduplicating consumer. It runs without TLS, and its consumer's state is not replicated. The senders' work is not counted:
summing and packing for both systems, and compression for Kafka. JIT compilation is still up to about a fifth of each figure.

| `--variants koru_with_summaries`: both lanes, no active rollout, one run | Cores | Summary p99 |
|---|---|---|
| 42,000 robots, 420,000 reports/s, on two cores, 75 s after 180 s of warm-up | 0.43 | 56 ms |
| `--robots 125000 --reports-per-second 1250000`, on four cores, 60 s after 150 s | 1.49 | 206 ms |

## Many small batches

At 1,000,000 robots, a partition gets 1,300 summary batches a second, of 24 rows each. `benchmarks/ingest` was patched to 132 gateways, 31,000 frames/s of 20 reports, and rare
events. On four shared cores its three replicas used 0.68 to 0.70 cores: 22 µs per frame against a floor of 5, and 1.1 µs per report. By async-profiler, the partition threads had 61%, of which parsing entries
was a quarter and the cache misses of the counter a third. The compilers had 16%.

| Change by itself | Measurement | Result | Kept |
|---|---|---|---|
| Java 25 with compact object headers | That benchmark, alternately, cores | 0.69 and 0.75, against 0.70 and 0.68 | No |
| Visit the gateways only when a deadline can have passed | Two entries of 24 rows with eight metrics: 37.6 and 40.2 µs, 38.8 kB before | 38.1 and 38.2 µs, which is within the noise | Yes: it had 2% of the profile |
| Unpack columns without buffers | The same | 34.3 and 40.2 µs, 32.6 kB | Yes |
| Parse each list of names once | The same | 38.2 and 32.7 µs, 35.9 kB | Yes |
| Those three together | The same | 31.2 and 32.4 µs, 29.6 kB | |
| Also no urgent batch for an event that went straight to the controllers | `limits/storm.yaml` with 2,000 robots and the customer's events per second, alternately: cores of the threads that batch, replicate and apply | 0.18 and 0.21, against 0.29 and 0.34. The freshness p99 rose from 121 to 138 ms | Yes |
| Count updates take at most a tenth of the leader's thread | | Not measured by itself. With an event in most summaries they had 26 to 35% of it | Yes |

What remained: a status cost 4 µs, because it rewrote the timeline even if the model was unchanged. The leader parsed each batch twice. `PartitionCounter` followed four pointers per summary.

## Statuses, pauses and batches in the largest fleets

At 1,000,000 robots, ingest nodes used 1.5 µs per report and had collection pauses of up to 456 ms, which caused elections. One partition of that fleet is:

```sh
benchmarks/ingest/run --variants koru_with_summaries --robots 62500 --reports-per-second 625000 --gateways 132 \
  --cohorts-per-site 12 --frame-seconds 4 --reports-per-takeover 36000 --switch-seconds 40
```

It ran with the servers' JVM options on four shared cores. The long pauses all came with a switch of models: each status left about 20 objects in the cache of snapshots,
and a collection copied them. Each row is one run, or one simultaneous pair.

| Change | Measurement | Kept |
|---|---|---|
| Cached snapshots are bytes, a status decodes each timeline once, and scans for silence skip cohorts. Not measured apart | Three nodes in 45 s with a switch: 1,621 to 639 MB of heap growth; pauses of 3.2 s in all and 203 ms at most, to 0.8 s and 64 ms. Partition threads: 27.5 to 26.4 s | Yes |
| A capture makes shallow copies of the changed robots, and the snapshot's thread serializes them. Before, each status refreshed the cache | 33,000 robots, 13 gateways and frames of 2 s: partition threads 15.8 to 14.4 s, and the snapshots' threads from under 1.0 to 1.7 s | Yes |
| Constant columns are filled, a batch is set up without streams, and the prefetch follows one reference per loop | The same: 14.4 to 13.2 s | Yes |
| That prefetch alone, for every component | A loop over `PartitionCounter` with evicted caches, twice: 354 and 369 ns per summary to 209 and 243. With three components, 1,593 and 1,617 to 626 and 694 | Yes. The [earlier attempt](gateway-cpu.md#each-change-by-itself) followed all references in one loop |
| From 250,000 robots, gateways flush every 320 ms instead of 160, and leaders replicate every 80 ms instead of 40 | The benchmark, patched to spread 1,030 or 520 batches a second evenly: 0.331 to 0.264 cores. Freshness is about 0.1 s worse on average (inferred) | Yes |
| From 250,000 robots, the election timeout is always 900 to 1,200 ms | With the first row, no election without a fault in three rollouts of 1,000,000 robots, at pauses of up to 362 ms. A silent leader is replaced 600 ms later, which no rollback waits for | Yes |

A first test of fewer batches showed no gain: 0.285 against 0.283 cores. Its batches arrived in phase, and the compilers were still busy.

`benchmarks/large-fleet` with 12,000 robots on four cores gave the partition threads 1.20 µs per report at `7ed38c35`, 1.47 after the first row, and 1.28 after all (seed 9931, one profiled run each).
Statuses are still a tenth of that time, half of it in the timeline's protobuf codec.

**The elections after a region's return are transfers.** In the run of 1,000,000 robots, six partitions changed their term 15 to 25 s after the heal. They were the six that had lost their leader,
and each returned to that node, as `ReplicaPlacement` intends. The simulator counts every new term. Two ingest pauses of 0.9 s in that time, on a node that was catching up, remain unexplained.
