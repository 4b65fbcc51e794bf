# Hard cases in the simulator

The [measurements at 9eedafde](where-time-goes-9eedafde.md) found failures that no scenario showed. They needed a traffic shaper, a preloaded
C library, three patches and separate machines. A fix could not be checked by `koru sim run`, and nothing would notice its loss.

## Slow and stalled disks

| Option | Why not |
|---|---|
| `LD_PRELOAD` around `fsync` | Needs a C compiler wherever the simulator runs |
| A delay in `LocalDisk`, or another `Disk` in the server | A test hook in production code, which an earlier release lacks |
| The I/O controller of a control group | Needs root, and cannot stall |

Chosen: a Java agent that inserts a call before each `FileChannel.force` of `dev.koru.runtime`. It is loaded only if the scenario has a
disk action. As on a real disk with a page cache, writes still succeed.

## Limited uplinks

The existing model of downlinks only adds a delay, and lets small messages pass. That would hide this failure, in which a summary waits in its
own socket behind blocks, and timeouts then add handshakes and copies. So each connection has a TCP sender, and the site has one drop-tail queue.
A shaper on real sockets needs root and a network namespace, and limits only one site.

With 1,000 robots that send 100 reports/s, at 80% of their load:

| 9eedafde | Real TCP (BBR) behind a shaper; three runs | The model; one run |
|---|---|---|
| Capacity | 5 Mbit/s, chosen as 82% of 6.1 | 4.77, as 80% of 5.96 |
| Useful throughput | Down to 35% | 36% on average |
| `onset_to_revert` | 51 to 60 s | 24 s |
| Violations of P4 | 8 to 61 | None |

The model is milder on orders, probably because it never drops a TCP acknowledgement and sends a handshake as one packet. An order
therefore still reaches a robot that has any connection.

At first, a closed connection sent its whole buffer. Linux resets it when the peer's next message arrives, and the model now does so too.
The worker also ran out of heap, because it prepared all reports of an 8 s lag at once. It now prepares half a second, and its heap follows the storm's rate.

## The known failures appear

9eedafde's servers and agents with this simulator, seed 11, one run each, on three cores that other work shared. Every history was checked, and had no violation.
The first six rows have 1,000 robots with 30 incidents per robot-hour, and `restart-all` has 4,000 with 10.

| `scenarios/limits/` | `onset_to_revert`, s | `evidence_to_revert`, s | Also |
|---|---|---|---|
| `ingest-killed` | 110 | 105 | |
| `ingest-stalled` | 92 | 89 | |
| `ingest-stalled-past-lease` | 136 | 134 | The leases ended the harm after 108 s, and 211 robots got the model back when the disks recovered |
| `ingest-majority-lost` | 93 | 90 | |
| `ingest-slow` | 8.7 | 5.3 | |
| `watch-ingest-killed` | 129 | | The first robots left the model after two minutes |
| `restart-all` | 34 | 32 | 8.5 dials per lost connection |
| `uplink` | 24 | 20 | 36% of the link carried data that was stored once |
| `uplink-replay` | 88 | 83 | 3%. The rollback came only after the limit had ended |

## Disruptions

On separate machines, the faults come from outside, so the coordinator does not know their times. It finds them in the robots' counters instead.
A robot is stale after 3 s without an acknowledgement, which dates the start to about a second. An agent opens and closes connections to find a
healthy gateway. If those counted as lost, any redial loop would have one dial per lost connection, so only connections older than 10 s count.

## A checked history of 1,000,000 robots

The coordinator took over 30 s to collect the histories between two rollouts, and a refused command ended the run unchecked. Refusals and expired
waits are now recorded, and the run continues. Histories travel and stay in compressed chunks of 100 robots, without the status times that only seeds check.

With the histories of 1,000 robots and two rollouts, each repeated 1,000 times, on three cores that also ran the cluster:

| | |
|---|---|
| Bytes per robot: serialized; compressed | 694; 81 |
| One rollout's phases | 8 to 10 s |
| The final phases and the check | 27 s |

This omits the network and the stored totals of 1,000,000 robots.

## Regions in seeded runs

Every third seed has three regions, whose first two ingest nodes share one. With a placement that ignores regions, 3 of 11 such seeds fail, because
their last rollout cannot start without the lost region. With the real placement, all 33 of the first 100 seeds passed.
