# CPU cost of the replicated log

## Problem

The target was twice SOFAJRaft's MB per CPU-second with 64 KB entries. The first version reached about 45 at 100 MB/s.
We expected copies and TLS to dominate. A profile on a busy host showed 62% in the kernel, mostly in context switches
and syncs, and 5% in BoringSSL. A sync finishes faster than entries arrive, so plain group commit barely groups.

## Roofline

Measured separately with `openssl speed` and paced loops, on a busy 32-vCPU virtual machine:

| Step | CPU ms per MB | Times | Total |
|---|---|---|---|
| Synced overwrite of 512 KB (of 64 KB: 5.1) | 1.3 | 3 | 3.9 |
| Loopback TCP, both ends | 1.0 | 2 | 2.0 |
| AES-GCM | 0.32 | 4 | 1.3 |

That bounds batches of 512 KB (100 MB/s) at about 140 MB per CPU-second, before any copy or checksum.

## Options

At 100 MB/s on a quiet 8-vCPU virtual machine; median (range) of three alternating 8 s runs.

| Batch interval | Append request | MB per CPU-second | p50 ms |
|---|---|---|---|
| None | 256 KB | 45 (43-47) | 1.9 |
| 2 ms | 256 KB | 63 (61-69) | 3.1 |
| **5 ms** | **256 KB** | 73 (63-81) | 5.5 |
| 10 ms | 256 KB | 76 (74-76) | 9.5 |
| 5 ms | 64 KB | 67 (66-71) | 5.7 |
| 5 ms | 1 MB | 68 (63-71) | 5.7 |

Larger requests were meant to save followers a second sync per batch, but gained nothing.

## Choice

Partitions use 5 ms, which is 2% of the 250 ms freshness budget. The controller group uses none, because its latency is
rollback latency. With the longer warm-up of the comparison in [docs/consensus.md](../docs/consensus.md), the log reaches
about 60% of the roofline. The remaining profile is flat: 13% in syncs, about 14% in event loop wake-ups and socket reads,
and 1 to 3% for each copy. Keeping entries in pooled buffers would save a few copies, but would put reference counts
into every state machine, so we did not build it.

SOFAJRaft saturated near 60 MB/s in most runs. We did not trace why or tune its store, so the ratios at higher rates
compare against an overloaded peer. In the one run in which it kept up with 100 MB/s, the ratio was 3.3.

## The comparison with SOFAJRaft

Each cell is the median (range) of three alternating 15 s runs on
one AMD EPYC virtual machine with one disk, loopback and JDK 17. It had 16 busy vCPUs at 20 MB/s (`41ce7bd`), 32 idle ones at
100 MB/s (`96e5650`), and 8 at 300 MB/s (an earlier commit).

| Offered MB/s | Log | Achieved MB/s | MB per CPU-second | p50 / p99 ms | Median (worst) ratio per pair |
|---|---|---|---|---|---|
| 20 | Koru | 20 | 22 (21-24) | 4.6 / 8.6 | **1.92 (1.87)** |
| | SOFAJRaft | 19 | 11 (10-13) | 3.5 / 259 | |
| 100 | Koru | 99 | 93 (90-97) | 4.9 / 7.4 | 3.5 (3.4) |
| | SOFAJRaft | 70 (48-92) | 27 (24-28) | 3.2 / 264 | |
| 300 | Koru | 300 | 116 (115-118) | 8.3 / 18 | 6.4 (6.1) |
| | SOFAJRaft | 62 (56-66) | 18 (18-19) | 198 / 524 | |
