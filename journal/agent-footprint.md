# The agent's memory and CPU

**Problem.** The agent shares a robot with the control process. Its budget is 128 MB and 1% of a core, and it is a JVM
with Netty, protobuf, Jackson and picocli.

The figures come from `tools/measure-agent` on OpenJDK 17 and a 32-vCPU AMD EPYC machine with a load average of 40 to 130
from other jobs. CPU is the second minute after the start, so it includes some compilation. A single figure is one run.

| JVM options | Reports a second | CPU | Peak RSS | 1 GiB model: CPU, peak RSS |
|---|---|---|---|---|
| 32 MiB heap, serial GC, C1 only (one reading after 15 s, with memory tracking on) | 10 | | 109 MiB | |
| The same with a 4 MiB young generation, 12 MiB initial heap, one compiler thread, no performance counters | 10 | 0.85%, 0.93% | 95 MiB | 16.0 s and 16.7 s, 104 MiB |
| The same | 1 | 0.53% to 0.55% (3 runs) | 95 MiB | |
| With C2 as well | 10 | 1.27% | 112 MiB | 7.5 s, 125 MiB |

**Choice.** C1 only. It has no SHA-256 intrinsic, so a large model costs twice the CPU, but that happens once per rollout
and ahead of the stage. C2 exceeds the CPU budget while it compiles, and the memory budget of 128 MB (122 MiB) during a
download. For models of gigabytes, C2 was later [admitted for hashing and decoding only](model-deltas.md#the-agents-jvm).

**Slack.** At 10 reports a second, the event loop took 44% of the CPU time, the socket's reader 31% and the compiler 16%. The
reader now hands a request over without waiting for its completion, and `/proc/uptime` stays open. The two changes were
measured only together, and with the new report confirmations. The first two rows ran alternately, at a load average of about 30.

| Version | CPU | Peak RSS |
|---|---|---|
| Before | 0.98%, 0.93%, 0.95% | 95 MiB |
| After | 0.83%, 0.85%, 0.77% | 95 MiB |
| After, with `-XX:CompileThresholdScaling=0.1` | 0.62%, 0.57%, 0.57% | 100 to 102 MiB |
| After, in the eleventh minute | 0.60% | 99 MiB |

The option was not adopted: the last row shows that it only shortens the warm-up.

**The spool's index.** Its second fsync raised the CPU with 12 metrics from 0.80%, 0.80% and 0.82% to 0.83%, 0.83% and 0.85%, with
both versions running at once on a machine with free cores.

**Worst case.** An offline agent was flooded through its socket at 28,000 to 37,000 reports a second until its spool was
full, and killed and restarted three times. Its peak was 115 MiB.

**Clock.** Java 17 cannot read `CLOCK_BOOTTIME`. A native library for one call was not worth its packaging, so the agent
derives an offset from `/proc/uptime`. The error is under 10 ms, and always makes a published deadline early.
