# The packets of a large rollback, and of a rollout's start

## Problem

At 1,000,000 robots the gateways retransmitted 9.4% of their packets during a rollback, and the last robot reverted 2.2 s after the order
([run N](where-time-goes-regions.md)). Within that second each canary got the order, a copy on its standby, a loss probe behind each, and then the saved directive.
The probes were meant for far robots only, but across regions nearly every round trip exceeds their delay of 20 ms. A rollout's start also closed 500,000 connections.

## Changes

[Revert orders](../docs/reverts.md#order-of-a-rollbacks-packets) has the resulting order. The first four changes ran only together.

| Change | Measurement |
|---|---|
| Loss probes wait until at most 128 withdrawals of their kind are unacknowledged | See the next table |
| Standbys wait 0.15 ms per withdrawal beyond 400 | They still delivered first for 9 to 10% of the robots, so a longer delay would lose that |
| Directives that only follow up a withdrawal are spread over up to 6 s | The gateways' packet rate is back to the storm's after 10 s |
| A gateway evicts only its excess of standbys. One scan had closed all of them at 85% of its descriptors | A first start lost 99,000 connections instead of 500,000, with three processes on each eastern machine instead of two |
| The pacing of downloads ignores local guards | The default guards had disabled it, so 1,000,000 robots dialled 930,000 times within 8 s. At 100,000, the worst freshness p99 of a start fell from 1,711 and 1,927 ms to 403, 471 and 899 |
| The simulator's workers collect at a fixed threshold | Shenandoah had taken the rollback for an allocation spike, and started a cycle of 1.5 s in both workers of a run, within 0.2 s of the order. In one run with the threshold, none began in it |
| The agent caches its report sources, and passes an order only to its component | Not measured by itself. See [three components](#three-components) |

| 1,000,000 robots, one run each | `f4f0b43e` | `2ab484eb`, two rollouts |
|---|---|---|
| Order to half; 90%; 99%; the last, ms | 218; 385; 772; 2,230 | 190; 378; 761; 2,431 and 212; 351; 612; 1,392 |
| Retransmitted, up to the 90% | 9.4% | 6.1% and 1.3% |
| `evidence_to_revert`, ms (required: 1,500) | 2,614 | **2,758 and 1,932** |

So the gain is small. The last robots of both rollouts ran on one machine, whose host stole 60% of its time. The gateways send about 50,000 packets a second and machine for 200 ms,
and the retransmissions peak in the following 200 ms. That fits acknowledgements that wait in the tunnels for longer than the timeout, which was not traced.
An order has about 850 bytes on the wire, including its issuer's certificate. Sending that ahead of time was not tried. That run predates the fix of the downloads' pacing.

**At 42,000 robots the first two changes did harm.** In one regional run (`fb3bbd3b`) the last robot followed the order after 442, 717 and 435 ms, against 527, 379 and 310 before,
and with a region cut off after 850, 1,493 and 1,364, against 686, 588 and 704. The probable cause is the later repair of a lost order. Both changes now apply only from 250,000 robots on,
which is unmeasured at 42,000.

## Three components

`report-storm` and `component-storm` with 6,700 robots and five incidents per robot-hour, on six cores of a busy machine. No history had a violation.

| | One component | Three | Three at `cb05de8f` |
|---|---|---|---|
| `evidence_to_revert`, ms | 333; 540; 770 | 327; 185; 479 | 979; 462 |
| Order to the last robot, ms | 304; 489; 231 | 183; 389; 444 | 832; 422 |

The first runs are of `03ca29b9` (seed 9971), and the others of `fb3bbd3b` (9972, 9973). Three components are no slower than one here, but these runs vary by a factor of two.

## 100,000 robots on one machine

`benchmarks/large-fleet` with seeds 9941 to 9943, alternately on 32 AMD EPYC virtual cores. `5de750a7` is `b947d56b` before a rebase. No history had a violation.
The host delayed the cores during the first pair of runs.

| | `7ed38c35` | `5de750a7` | [Before](gateway-cpu.md#100000-robots-on-one-machine) | Required |
|---|---|---|---|---|
| Reports/s | 958,200; 959,700; 959,400 | 960,000; 959,600; 957,400 | 954,800 to 959,400 | 950,000: met |
| Freshness p99, ms | 445; 169; 215 | 643; 321; 579 | 483 to 723 | 250: **missed** |
| Partition threads, µs per report | 1.13; 0.89; 0.99 | 1.30; 1.06; 1.16 | 1.29 to 1.43 | No more than `7ed38c35`: **missed** |
| `evidence_to_revert`, ms | 957; 798; 757 | 2,302; 1,450; 1,867 | 1,450 to 2,161 | |
| Largest lag of the simulated robots, ms | 1,135; 525; 494 | 1,587; 1,012; 1,423 | | |
| Simulated robots in the storm, cores | 6.9; 5.8; 6.4 | 8.9; 8.4; 8.5 | 8.8 to 9.1 | |

An earlier series (`03ca29b9`, seeds 9931 to 9933) preceded the fix of the downloads' pacing. It had a p99 of 2,719, 479 and 887 ms, and an `evidence_to_revert` of 1,252, 1,719 and 1,514.
`7ed38c35` had 205 and 173, and 556 and 738. The host starved the first pair of that series, and the run of `7ed38c35` did not end within 330 s.

## What stands in the way

The guess was that the follow-up directives saturated the machine. They are now spread, and the last revert is no sooner. Outside the rollback, most 5 s samples have a p99 of 130 to 160 ms,
and those with the rollback have 460 to 1,100. The order reaches half of the robots after 370 to 400 ms, while the simulated robots lag by over a second. With as many robots per thread on an
unsaturated machine, that takes about 100 ms. So 30 threads of simulated robots, 52 of gateways and the compilers of 28 processes compete for 32 virtual cores.
A simulated robot's profile is flat: about 65 µs per order or directive, mostly cache misses in the agent. The target needs a cheaper agent core, or the robots on other machines.

## The final code beside 9eedafde

`benchmarks/large-fleet` ran alternately on one machine of 32 virtual cores, with a timeout of 270 s. Its host was contended, so the times are unreliable, and no seed finished on both commits.

| Commit; seed | Outcome | Reports/s | Freshness p99, ms | `evidence_to_revert`, ms | Partition µs per report | Waited for the host, core-seconds |
|---|---|---|---|---|---|---|
| `9eedafde`; 9931 | Never connected | | | | | 1,509 |
| `e7e46823`; 9931 | No violation, one election | 664,177 | 9,791 | 4,881 | 1.41 | 1,165 |
| `9eedafde`; 9932 | No violation | 644,303 | 2,895 | 1,737 | 3.64 | 636 |
| `e7e46823`; 9932 | Timed out after the storm, unchecked | | | | | 1,396 |
| `9eedafde`; 9933 | Never connected | | | | | 1,925 |
| `e7e46823`; 9933 | No violation | 958,001 | 4,575 | 2,185 | 1.31 | 834 |

The script exited with 0 for the first run, although that had failed.
