# Recovery from a power loss

## Problem

After all servers restarted, 99% of 42,000 robots delivered again in 15.7 s, against a target of 15. The guess was the cost of the handshakes.

Profiles of 14,000 robots on 10 cores of a busy host showed saturated cores from the first handshake on:

| Part | Size |
|---|---|
| The optimizing compilers | 2.4 cores with three threads per server, and 3 to 4 with the ten of a 32-core machine |
| The connection threads | About 2 cores, or 1.2 ms per robot. A sixth of it parses and verifies the certificate |
| The simulated robots | 2 to 3 cores |
| Until the robot port listens | 5.3 s of class loading on one thread. 1.8 s of it constructed Bouncy Castle's JCA provider, with 900 classes |

The roofline is the robots' and gateways' own work: about 3 ms per robot, or 4 s on these cores, after the start.

## Changes

Single runs of `faults/power-loss.yaml` with a third of everything: 14,000 robots, 10 cores, one node with all roles and one gateway. The
servers were told of 32 processors.

| Step | `recovery_ms` | Kept |
|---|---|---|
| Before | 17,493 | |
| Three compiler threads instead of 15 | 14,712 | No |
| Two | 14,052 | Yes |
| Also Bouncy Castle's lightweight API instead of its provider | 13,697 | Yes |

The last two rows also have the workers' [other collector](first-rollback.md#a-third-attempt), which alone gained nothing here (18,510 under the profiler).
With fewer compiler threads, code that is rarely used waits longer for its optimization. Class data sharing could save part of the remaining 3.5 s of the start,
but needs an archive per JDK build, and was not tried.

## The gain did not carry over

With 42,000 robots on 32 cores (`f741acb2`, one run), the recovery took 16.1 s, so the target is still **missed**. 41,442 robots were connected 12 s after the start,
but not one report had been acknowledged. The handshakes are therefore not the limit at this size. The likely one is the partition's replay of its log, which is three times as long
as in the small runs and competes with the handshakes for cores. A single optimizing compiler thread may lengthen it. The servers' logs of that run were not kept, so neither was
checked. In the small runs the partition had its leader about 4 s after the controllers, which went unnoticed beside the handshakes.

The same commit used 3.82 cores with twelve metrics, against 3.40 before, in one run each. Whether the compiler limit causes that was not measured.

## The start of three nodes on four cores

Three nodes with 1,000 robots' state and no robots, on a host with a load of 150. One run each, except for the first row.

| Options | First election, s | All ready, s | CPU seconds per node |
|---|---|---|---|
| The launcher's | 5.8, 5.9, 6.2 | 8.2, 7.5, 8.6 | 9.6, 9.8, 10.7 |
| A class data archive of the 11,000 classes | 4.1 | 5.5 | 7.5 |
| Five times the optimizing compiler's thresholds | 5.5 | 7.5 | 9.4 |
| Only the client compiler | 4.5 | 6.0 | 7.0 |

Of the 9.6 s, the compilers have 4.5, the main thread 2.4 and the gate's warm-up 0.6 without its compilation. Only the warm-up was changed: it now waits 6 s, until the robots have connected.
The archive has 91 MB and takes 15 CPU seconds to write, after each update of Koru or the JDK. Java 17 cannot do that by itself, and a server would have to do it beside its work, or
in a step of the installation. The higher thresholds would also delay the gate's rarely used code.

## The partition's share

`limits/restart-all.yaml` with 3,500 robots on four cores, which three servers and the robots saturate. In the first 15 s, the servers' samples were 31% compilers, 20% start-up, 18% handshakes
and frames, and 9% partition threads, which replayed the whole log because no snapshot was due before 64 MB. The partition must publish once before a restarted controller accepts counters.

A small state is now saved after twice its size. That gained nothing here that the noise would show: the first order came 20.7 and 19.8 s after the start, against 20.7 and 21.7, and
`onset_to_revert` was 30.6 and 31.8 s, against 24.0 and 31.1. The last robots had yet to connect. It was kept because it bounds the replay where cores are free, which is not measured.
Three replicas with 42,000 robots and named metrics, alone on those cores, answered 7.6 s after their start.
