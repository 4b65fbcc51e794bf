# Partitions and elections over long round trips

## Problem

With 65 to 145 ms between servers, `9eedafde` drained a backlog at 300,000 reports/s, which is less than a storm. At 1,000,000 robots its
partitions held about 125 elections without a fault ([where the time goes](where-time-goes-9eedafde.md)).

## Applying blocked the event loop

The guess was that the 1 MiB window alone made replication and applying alternate. There was a second cause. `ReplicaDriver` applied 512 KiB and
then submitted itself as a task, "so that a long replay does not delay heartbeats". Netty runs timers and reads sockets only once its task queue is empty, so
until the last committed entry was applied, the leader read no acknowledgement and sent no heartbeat. Each of those tasks also re-armed the busy notice, so none was sent.
The simulated event loop interleaves timers with tasks, which hid this. The next batch now starts from a timer, has 128 KiB, and only a tick re-arms the notice.
This is the likely cause of most of the 125 elections. That is an inference from the code.

## The leader's window

| Option | Verdict |
|---|---|
| A fixed 8 MiB | On a fast network, summaries would wait behind 250,000 blocks |
| From the round trip of the heartbeats | Misses the disks and the cost of applying, which varies a hundredfold per byte |
| A separate log for summaries | Deduplication and scoring depend on the order of both |
| **By the queueing delay, as in TCP Vegas** | `BulkWindow`: 1 to 8 MiB, so that a batch takes at most 1.5 times the fastest one's latency plus 40 ms |

The first version measured the base latency anew every 20 s, but from batches that were still queued. The permitted queue then grew to 335 ms.

A gateway's backlog lane had one batch of 128 KiB in flight, which is 0.4 MB/s at 300 ms. Both report lanes now have 8 MiB per partition, divided among the
gateways. The limit of 8 batches also disabled urgent summaries from a round trip of 200 ms on, and is now 32.

`benchmarks/ingest` with 42,000 robots and four times their storm (1,680,000 reports/s), on four shared cores. A temporary patch delayed every message between the four processes
by 72 ms. Latency is that of a summary batch, and has a floor of 288 ms. The runs alternated, for 12 s after a warm-up of 20 s, and include [the cheaper late blocks](late-blocks.md).

| | Reports/s | Summary p99, ms | Cores |
|---|---|---|---|
| `9eedafde` | 1,059,000; 789,000 | 821; 2,437 | 1.8; 1.9 |
| Now | 1,705,000; 1,698,000 | 528; 504 | 1.1; 1.2 |

With 168,000 robots in the partition, both versions overloaded those cores: 230,000 against 597,000 reports/s.

## Split votes

Both followers start a pre-vote within 100 ms of a closed connection. Over a long round trip the requests cross, both win, and the vote splits, term after term.
Milliseconds from the fault to a commit of the successor, as the mean and the maximum of 40 seeds (`WideAreaTest`, virtual time):

| Voters; round trip | Killed, before | Killed, now | Frozen, before | Frozen, now |
|---|---|---|---|---|
| 3; 145 | 2,031; 6,844 | 707; 808 | 1,557; 3,570 | 1,032; 1,245 |
| 3; 300 | 4,515; 15,332 | 1,453; 1,675 | 4,214; 24,317 | 1,823; 2,088 |
| 5; 300 | 5,886; 15,355 | 1,441; 1,523 | 2,918; 6,762 | 1,803; 1,981 |

The limit for a killed leader is 4.5 round trips. One of the saved round trips is the new leader's probe: it now sends its first entry at once.
The rest is a tie-break: of two crossing pre-votes, the one with the shorter log or the higher node name yields, once.
Timeouts in proportion to the round trip would also end the splits, but need about ten round trips for the same odds, and a new field in the heartbeat.

## Pauses

A follower's shortest timeout is three times the longest recent gap between its leader's messages, from 300 up to 900 ms. A quiet network thus keeps its failover time.
The follower's own pauses were the alternative. They are not those of the leader, and long tasks, which the busy notice covers, would count.
A first pause that is over three times the earlier ones, and over 300 ms, still causes an election.

## One failing disk

A replica with a storage problem stopped the partition's raw reports, because it would otherwise collect unwritten segments without bound.

| Option | Verdict |
|---|---|
| The replica stops applying, and falls behind | It then soon stops voting too, although its log works. One more fault would stop the summaries |
| It discards every segment that it cannot write | With the third replica down, acknowledged reports would be on one disk |
| **It discards those that a majority has written** | Chosen. It repairs them like lost files. Reports stop if no healthy majority exists, or at five unwritten segments |

The test also showed that leadership returned every 10 s to a preferred node whose disk had stalled. Each attempt blocked the partition for 600 ms.

## A whole cluster

`regions/replay.yaml` with 2,000 robots (seed 5, one run, four cores): 5.4 million late reports were stored in 13.8 s, with a freshness p99 of 523 ms and no violation. The robots spread their
backlogs over 10 s, so this does not show the highest rate.
