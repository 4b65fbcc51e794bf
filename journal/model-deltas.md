# Deltas of model files

**Problem.** A fine-tune changes nearly every weight a little, so xdelta3 and `zstd --patch-from` save nothing over compression. The goal was at most 0.6 of
their bytes, and applying at 500 Mbit/s on one core within the agent's 32 MiB heap.

The base weights are the real all-MiniLM-L6-v2. Every update is synthetic: Gaussian noise of a share of each matrix's standard deviation.

## The first code

Sizes as a share of the new file, from a numpy prototype on a fifth of the matrices, with blocks of 256 KiB and zstd level 1. "Sparse" changes 3% of the weights by 2%.

| Option | 0.2%, bf16 | 2%, bf16 | 10%, bf16 | Sparse | 2%, fp32 |
|---|---|---|---|---|---|
| XOR by byte planes (an earlier study, whole files) | 22.2 | 42.3 | 58.6 | | 71.2 |
| Subtraction by byte planes | 19.7 | 37.0 | 54.0 | 3.6 | 68.5 |
| Low bits by the base's exponent, with a mean quotient from 2 | 18.3 | 33.1 | 48.7 | 3.9 | 66.5 |
| The same from 4 (chosen at first) | 18.7 | 32.3 | 47.4 | 3.7 | 65.9 |
| The same from 8 | 19.1 | 33.3 | 47.5 | 3.6 | 65.9 |
| From 2, with five zstd frames by the size of the differences | 16.2 | 32.9 | 48.2 | 3.9 | 66.5 |
| The entropy given the exponent | 13.0 | 31.6 | 46.1 | 2.0 | |

An update of one size is many units in the last place for a small weight, and few for a large one. Byte planes mix both. The chosen code is within 3% of the
entropy from 2% on, so 0.6 of zstd's 78.3% is at the limit for a 10% update: it reaches 0.61, and the entropy is 0.59. We expected separate frames to gain more; they help only
where most weights stay equal. Blocks of 16 KiB cost 0.4 to 0.8 points.

## The grid

The paragraph above is wrong about the limit: that entropy is of one representation. A weight that is smaller than its update changes its exponent and often its
sign, so the difference of magnitudes is large and skewed. With Huffman codes on a fifth of the blocks:

| Option | 0.2% | 2% | 10% |
|---|---|---|---|
| The first code | 15.4 | 32.0 | 47.2 |
| Less each exponent's mean difference | 15.4 | 32.0 | 47.1 |
| Also raw signs for the exponents at which they change | 15.4 | 31.8 | 46.7 |
| **Distances on a grid of equal cells below one exponent** | 14.2 | 31.4 | 45.6 |
| The grid in the product, on whole files | 17.8 | 32.3 | 45.8 |
| **The same with zstd's smallest hash table and longest minimum match** | 16.4 | 31.6 | 45.8 |

zstd's chance matches cost more than their literals. Subtracting a bias from the bit patterns keeps the grid exponent constant, so two static tables serve every block.

## The protocol

A stored delta file would have to be computed, replicated and deleted for each pair of files. Instead the server encodes the range that a request names, against the
same range of the base. Offsets keep counting the file's bytes, so resumption, the window and a cache that passes chunks on needed no change. The price is
the server's CPU for each robot, and a window of 8 MiB of decoded bytes: a nearly unchanged file cannot exceed 40 MB/s at 200 ms.

The format and the alignment are chosen from a sample of 2 KiB. The base is tried at the same offset from the start and from the end, which covers one insertion.
Each block has a CRC-32C, so a damaged base shows at once and not after gigabytes.

## The agent's JVM

With the first compiler only, SHA-256 runs at 97 MB/s, and with the optimizing one at 1,580 MB/s. `tools/measure-agent 100` on a machine with a load average of 50 to 60, one run each:

| JVM options | CPU at 10 reports a second | Peak RSS |
|---|---|---|
| The first compiler only | 1.00% (two runs) | 102 MiB |
| The optimizing compiler gives up on other methods, through `MaxNodeLimit` | 1.32% | 114 MiB |
| The same with lower thresholds | 1.37% | 113 MiB |
| **Other methods never reach it, and collect no profile** | 1.08% | 110 MiB |

A directives file would work too, but prints a line on standard output. One loop for each width of float raised decoding from 250 to 300 MB/s, and, with sampled
means, encoding from 180 to 205 MB/s.

## Where the time goes

The first code applied the 2% update at 270 Mbit/s. Its profile had 33% in the decoding loop and 22% in collections and zeroing. CPU seconds for 861 MB, on a machine whose
load changed them by 20% between runs, so the last column relates the loop to SHA-256 in the same profile:

| Version | CPU seconds | Loop against SHA-256 |
|---|---|---|
| The first code | 4.8 to 5.6 | |
| The grid by arithmetic, in place, with reused arrays, and hashed without reading it back | 5.5 | 5.9 |
| Tables, and a loop of its own for 16 bits | 3.9 to 4.6 | 3.5 |
| Slices copied to a `short[]` | 3.4 to 4.3 | 3.2 |
| **Two loops: look up, then add the low bits** | 3.7 to 4.4 | 2.0 |

Constant arguments do not specialize a loop here, as we had assumed: its caller runs once per block, and never reaches the optimizing compiler.

A real agent also pays for TLS, Netty and the kernel's network stack, and compiles for about a second. `benchmarks/model-deltas/apply-on-agent` measures that, and gave 214 to 368 Mbit per CPU second (279 on the final code) for
861 MB at a load average of 60 to 110, with the server on the same cores. Its profile has 26% in the two loops, 26% in the kernel, 11% in SHA-256 and 12% in the JVM. 8 to 22% was the kernel's first touch of the virtual
machine's pages. Vector instructions would be the next step, but Java 17 has them only as an incubator module. The server is the other limit: it encodes a connection's chunks one at a time.

## Memory during a download

10,000 files and 600 MB, one run each. The live heap is 13 to 17 MiB. Chunks that wait for an fsync are promoted, and fill the rest.

| Option | Peak RSS, MiB |
|---|---|
| Chunks from 32 KiB wait in reused arrays | 132 |
| The agent's own package, with fewer jars | 130 |
| `MALLOC_ARENA_MAX=1` | 131 |
| `MinHeapFreeRatio=15` and two arenas | 126 |
| `MinHeapFreeRatio=20`, two arenas and `MALLOC_MMAP_THRESHOLD_=30000` | 122 |

We took `MinHeapFreeRatio=10`, which gave 129 MiB at 6 GB, and then limited the window to 2 MiB on a local network, which gave 125 MiB. Hooks, and the control programs that they start, would inherit the
variables of `malloc`. The largest remaining part is 34 MiB of class metadata, of which Jackson has 700 classes that only the start needs.

## The restart

The model's size does not matter: the time is that of loading classes. With 10,000 files, at a load average of 57, a control process had the model after 1.3 to 1.7 s, and 1.9 to 2.3 CPU seconds.
`benchmarks/large-release` measured 2.3 to 2.6 s in two runs, at load averages of 80 to 180. It also times the kill of the old processes and the start of Python, and the servers share its cores;
we did not find which part explains the difference, and have no run on an idle machine.

A class data archive (`-XX:SharedArchiveFile`) made that 1.0 s and 1.55 CPU seconds, for 2 MiB more. It was not adopted, because Java 17 needs a step after each installation and update of the JDK to write it.

## The second attempt at the three targets

All of this ran on an Intel Xeon whose 32 vCPUs were saturated (load average 100 to 190), so equal runs differ by 15%. No idle machine was available.

**Decoding.** Nanoseconds for each float of the 2% update, with the variants alternating in one process:

| Loop | ns |
|---|---|
| Two loops, with range checks of the tables | 3.9 to 5.1 |
| **One loop over four floats for each read of low bits.** The bias is a vectorized pass, and escapes are found eight symbols at a time | 2.7 to 3.6 |
| The same with the bf16 tables as constants, which needs a second copy of the loop for fp16 | 2.2 to 3.0 |
| Constant tables for both types, with an offset | 2.8 to 3.0, beside 2.7 to 2.9 for the chosen one |
| Two loops with constant tables | 3.4 to 4.3 |

`apply-on-agent` gave 334 Mbit per CPU second at `cb05de8f` (one run), and 394, 399 and 350 with that loop, hashing without a copy, and one array for each frame instead of three copies.
Those were not measured apart. The 861 MB then cost about 5.5 CPU seconds, where 500 Mbit/s allows 4.4:

| Part | CPU seconds |
|---|---|
| The decoding loop | 1.2 to 2.0 |
| SHA-256 | 0.6 to 0.7 |
| zstd | 0.35 |
| Reading the base, writing and fsync | 0.6 to 0.8 |
| The worker's other code, mostly three opens for each chunk | 0.7 |
| The event loop: 3,400 chunks at 0.3 ms, without a dominant part | 1.1 to 1.3 |
| Compilers and collections | 0.5 |

We guessed that the event loop pays for a wake-up with cold caches at each chunk. Stopping the agent for 40 ms of every 52 changed nothing, and nor did Netty's pooled allocator, earlier compilation, or the optimizing compiler for all code.
Chunks of 1 MiB would quarter the costs for each chunk. They need a negotiation with older servers, and were not tried. The server's encoder would still limit a connection to about 350 Mbit/s of this update.

**The start.** From the launch until an attached client has a model of 861 MB, on three cores at `nice -10`:

| Version | Seconds | RSS at that time, MiB |
|---|---|---|
| `cb05de8f` (six runs) | 1.9 to 2.2 | 106 to 107 |
| PEM without Bouncy Castle, whose first class makes the JVM verify its signed jar (three runs) | 1.6 to 1.8 | 97 to 100 |
| Netty and the protobuf descriptors load beside the configuration (four runs) | 1.4 to 1.5 | 99 to 100 |
| **Initial sizes that avoid four full collections** (four runs) | 1.2 to 1.4 | 99 to 100 |
| Instead of those, no bytecode verification (four runs). Rejected, because it removes a check of the JVM | 1.1 to 1.5 | 94 to 96 |

`benchmarks/large-release` adds the kills, the start of Python and the attributes of 10,000 files. It measured 1.47, 1.52 and 1.94 s at `8404384c`, and 1.90, 2.09 and 2.12 s at `875e8db3`, with a peak of 121 MiB in both.
With 0.6 GB at `nice -10` it measured 1.79 to 1.94 s and 122 MiB. So neither target has a margin on this machine. The class data archive remains the largest known gain.
