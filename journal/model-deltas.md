# Deltas of model files

**Problem.** A fine-tune changes nearly every weight a little, so xdelta3 and `zstd --patch-from` save nothing over compression. The goal was at most 0.6 of
their bytes, and applying at 500 Mbit/s on one core within the agent's 32 MiB heap.

The base weights are the real all-MiniLM-L6-v2. Every update is synthetic: Gaussian noise of a share of each matrix's standard deviation.

## The code

Sizes as a share of the new file, from a numpy prototype on a fifth of the matrices, with blocks of 256 KiB and zstd level 1. "Sparse" changes 3% of the weights by 2%.

| Option | 0.2%, bf16 | 2%, bf16 | 10%, bf16 | Sparse | 2%, fp32 |
|---|---|---|---|---|---|
| XOR by byte planes (an earlier study, whole files) | 22.2 | 42.3 | 58.6 | | 71.2 |
| Subtraction by byte planes | 19.7 | 37.0 | 54.0 | 3.6 | 68.5 |
| Low bits by the base's exponent, with a mean quotient from 2 | 18.3 | 33.1 | 48.7 | 3.9 | 66.5 |
| **The same from 4** | 18.7 | 32.3 | 47.4 | 3.7 | 65.9 |
| The same from 8 | 19.1 | 33.3 | 47.5 | 3.6 | 65.9 |
| From 2, with five zstd frames by the size of the differences | 16.2 | 32.9 | 48.2 | 3.9 | 66.5 |
| The entropy given the exponent | 13.0 | 31.6 | 46.1 | 2.0 | |

An update of one size is many units in the last place for a small weight, and few for a large one. Byte planes mix both. The chosen code is within 3% of the
entropy from 2% on, so 0.6 of zstd's 78.3% is at the limit for a 10% update: it reaches 0.61, and the entropy is 0.59. We expected separate frames to gain more; they help only
where most weights stay equal. Blocks of 16 KiB cost 0.4 to 0.8 points.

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

`benchmarks/model-deltas/run` applies the 2% update at 104 MB/s of the file, or 270 Mbit/s of the delta, in two runs on a loaded machine, before and after that change. The goal of
500 Mbit/s needs 190 MB/s. Decoding alone runs at 300 MB/s of CPU time, and storing incompressible data, with its hash and fsyncs, at 300 MB/s of wall time. They share one thread, so
together they allow 150 MB/s. The rest was not measured; reading the base and the JIT's warm-up are the candidates. Decoding on a second thread while the first waits for the disk was not tried.

A later profile of 800 MB on a loaded machine, at 120 MB/s, has 33% of the CPU time in the decoding loop, 22% in collections and the zeroing of arrays, 16% in the kernel and 10% in the hash and checksum.
Each block allocates five arrays in a young generation of 4 MiB, which caused 970 collections. A loop for bf16 alone gained about a tenth, in two pairs of runs. Reusing the arrays is the next step.
