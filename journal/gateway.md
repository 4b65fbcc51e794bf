# The gateway

## Cost per frame

At customer size the servers used 3.6 cores without a storm and 4.0 to 4.2 with one. So the cost is per frame, not per report. In a profile of a gateway's connection threads, the `send` system call took 33%, TLS about 23%, `recv` and `epoll_wait` 12%, and parsing with validation 7%. That is why a frame that uses both lanes gets one acknowledgement, which is also the heartbeat and the lease renewal.

Four gateways with different options ran side by side in one cluster, with 4,800 robots each, on a heavily loaded machine. The figures are CPU seconds of the connection threads in three consecutive 20 s windows.

| Option | CPU | Kept |
|---|---|---|
| None | 5.55, 5.41, 5.55 | |
| Sleep 5 ms when idle, so that one wake-up serves many frames | 5.31, 5.02, 5.06 | Yes: 7% less |
| Flush each write at once instead of in a later task | 5.55, 5.48, 5.96 | No |
| Both, with Netty's pooled allocator | 4.75, 5.01, 4.96 | No: too close to the sleep alone |

Acknowledging every second frame would save about a quarter of these threads' time. It was not tried: a robot drops a gateway after 3 s of silence, and 2 s between messages would leave too little slack for a pause.

## JVM options

The guess was that a collector or compiler option would matter, because the optimizing compiler took about a third of the servers' CPU in the first two minutes on 8 cores. `report-storm.yaml` ran with 12,000 robots on three 8-core virtual machines, each option once on each.

| Option | Server cores | Largest RSS, GB |
|---|---|---|
| G1 with a 50 ms goal (kept) | 2.05, 1.83, 2.32 | 1.11 |
| No concurrent refinement | 2.04, 1.87, 2.25 | 0.96 |
| Less inlining | 2.51, 1.65, 2.65 | 0.95 |
| Huge pages and a fixed heap | 2.54, 1.93, 2.41 | 1.67 |
| Parallel collector | 2.04, 1.94, 2.09 | 1.24 |

None beat the differences between machines. With 12,500 robots per gateway, the longest pause of each of five gateways was 178 to 372 ms with the parallel collector, and 43 to 104 ms with G1.

## From 3.8 cores to 2.5

Whole-cluster runs had hidden small gains in the differences between machines. These rows instead compare gateways side by side
in one cluster of 42,000 robots, by the CPU time of their threads over 25 s or more. Each is one run. The largest gain
came from [ingest](ingest-cpu.md).

| Change by itself | Effect per node | Kept |
|---|---|---|
| Sleep 15 ms instead of 5 | Connection threads 0.286 to 0.239 cores | Yes |
| No concurrent refinement in G1 | Refinement 0.038 cores to none | Yes, as large update buffers, an option that JDK 25 also accepts |
| No uncommon traps | Compiler 0.132 to 0.082 cores early in the storm | Yes |
| Four collector threads | 0.04 to 0.02 cores, between two runs | Yes |
| A small initial heap, `GCTimeRatio=4` and a young generation of 256 MB | RSS 2.14 to 1.64 GB | Without the last, which changed nothing in a second run |
| Huge pages | Connection threads 0.292 against 0.286 cores | No |
| Pooled allocator | 0.302 against 0.286 | No |
| First compiler tier only | 0.388 against 0.293 | No |

The simulator also asked for the cluster status twice a second, and each answer takes several handshakes. It now does so
every 5 s unless the scenario has node faults. That gain was not measured by itself.

**Acknowledging with the next frame** (`16ee311`) keeps one message a second, so the silence timeout keeps its slack. The guess
was that a write directly after a read would save a third of its cost. In three alternating runs, together with the
heap options, the servers went from 2.70 cores (2.56 to 2.88) to 2.53 (2.47 to 2.67). The price is that a robot holds
each report a second longer.

## The last robot of a fan-out

Temporary timestamps separated the shares of a whole-fleet rollback of 195 ms: the first directive left after 12 to 30 ms, and each
gateway thread needed 35 to 127 ms. Earlier runs of 311 to 547 ms were mostly the simulator. Its collector stopped
7,000 robots at once, for up to 249 ms on a busy machine, and it now uses ZGC and no uncommon traps. Those two were not measured apart. On a
machine with other work, the same code took 346 to 897 ms.

## Pacing the fan-out: no gain

On separate virtual machines, the first rollback took 1.8 s to reach the last robot, and each gateway's interface had dropped 11,000 to 19,000 packets during the run. The guess was that the burst of directives overflowed the interface queue. Commit `169a9f3` paces directives and sends those of canaries first. Three clusters of the same shape each rolled back 42,000 robots three times.

| Directives per second and gateway | `saved_to_revert`, ms |
|---|---|
| Practically unlimited | 766, 1,236, 1,068 |
| 80,000 | 1,909, 1,139, 1,045 |
| 20,000 | 1,536, 1,180, 1,649 |

Pacing did not help, so commit `7f937ae` removed it.

## Confirmation tickets

A grant must follow a confirmation that began after its nonce arrived. Rounds are numbered, and a nonce takes the number of the first round that has not begun. This needs no clock and no message between threads per nonce, and one round serves every waiting robot.

Directives are sent only when their content changes. That alone has a gap: a lagging gateway at state A, whose robot already has a later state B, can move straight to a still later A and send nothing. So `Hello` carries the robot's highest stamp, and the gateway repeats the directive once it has passed that stamp.

## TLS

PKIX validation would make a robot with a reset clock reject its gateway, and so miss a rollback. The trust manager therefore checks one signature against one root, and the expiry of robot certificates only. Two costs appeared only in the simulator: verifying the same node certificate took 70% of a robot's handshake, and building a key store took over 10 ms per robot. A cache and a plain key manager removed both.

## A profile at 18,000 frames a second

`benchmarks/fan-out` runs one gateway alone. It used 34 µs per frame, against 70 at 3,500 frames a second in a whole cluster, and 28 for nats-server, which
discards the frames. By `perf`, 46% is compiled Java, 36% the kernel, 11% BoringSSL and 4% the collector. No Java method has 3%: the cost is a cache miss on each object of a
connection that is visited once a second.

Two changes followed: a message is flushed at once instead of in a later task, and one timer per 50 ms replaces the timer per frame that resets `TCP_QUICKACK`, which had 3% of the
samples. Together they gave 33.0 µs against 34.1, and the same fan-out. That is one run each on a loaded machine, so it is within the noise. Reaching 15 µs needs fewer objects per
connection than Netty's pipeline and `SslHandler` have, or fewer frames.

## Side by side at 100,000 robots

At 1,000,000 robots the servers used about 74 cores in the storm: 37 in connection threads, 9 in the gateways' forwarding threads, 16 on ingest nodes, and 3.4 for the TLS handshakes
of the sampler that measured them. The target of 4.3 µs per report allows 43. A connection thread needs about 65 µs per frame there: 22% is the `send` system call, 8% its wake-ups, and 7% the scan of the sessions.

Ten gateways of one cluster, with 7,700 robots each, ran with different options (seed 9331). The figures are millicores in the storm.

| Change by itself | Connection threads | Compiler, CPU seconds of the run | Kept |
|---|---|---|---|
| None | 248; 243 | 17 | |
| Sleep 40 ms instead of 15 | 213; 220 | 17 | No. An incident would wait up to 25 ms longer |
| Two threads instead of four | 189 | 17 | No. Each thread would have twice the orders to send |
| Java 25 with compact object headers | 258; 263 | 13 | No |
| Also generational ZGC | 260 | 12 | No, see below |
| The default inlining limits | 230 | 32 | No |
| Netty's pooled allocator, without bounds checks | 245 | 17 | No |

All ten scan an array of sessions, and ask for the gateway's health once per scan. That was not measured by itself. An ahead-of-time cache was not tried.

**Forwarding.** A gateway of 16 partitions woke up for each batch. From 8 partitions on, all links now flush together. In two gateways side by side, an interval of 200 ms cut that thread from
38 to 16 millicores, with a freshness p99 of 252 ms. The interval is therefore at most 160 ms, which was not measured. These changes cannot reach 4.3 µs: that needs fewer frames or fewer acknowledgements.

**Pauses.** Of 4,477 pauses on the ingest nodes at 1,000,000 robots, 16 took over 300 ms. In 14 of them the heap grew, under `-XX:+AlwaysPreTouch` with `-Xms` below `-Xmx`.
Pauses without growth had a median of 51 ms. So the sizing table now has fixed heaps, which have not run at that size. ZGC has pauses below 1 ms, but at the default heap the three nodes with all roles had
314 to 755 allocation stalls, and the freshness p99 was 5.2 s (seed 9342). G1 remains the default on every JDK.

**Downloads.** Each costs a gateway about 1.5 ms, over half of it in the handshake, and all robots of a stage began within 2 s. A thread now sends 80 such directives a second, which needs no change
of the agents. 100,000 robots on 13 gateways then need about 22 s, and [the storm after that](late-blocks.md#later-runs) starts without a queue. A directive that changes anything else is not paced.
