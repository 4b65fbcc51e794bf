# Damaged files on robots and caches, and downloads

## Models

**Problem.** The agent verified a model in the background, after its control process had loaded it. With one flipped bit, the robot
ran the damaged file and reported the good digest. Gateways never checked a cached file again.

- *Let the clients hash.* Hooks and existing programs would stay unprotected.
- *Hash before each revert.* The agent's JVM has no optimizing compiler, so a large model would delay a revert by seconds.
- *Hash once per run, and remember a CRC-32C per 16 KiB* (chosen). The check before a revert only computes CRCs, and a server can
  check just the blocks that it sends. Downloads are always hashed, because a CRC does not resist forgery.

A withdrawal waits 200 ms at most for that check, and then goes out without a fallback: leaving a model must not wait for a disk.
A client that says `loaded` needs no check.

## The spool

The parser skipped a damaged record silently. A second copy of each record would double the writes, and would not help files of the
first release. The existing CRC-32C locates one flipped bit, so the parser now corrects it; `RecordFileTest` loses no record in 500
flips. Worse damage becomes a gap between the neighbouring records.

Damage at the end of a run's records has no later neighbour. It looked like an interrupted write, so confirmed reports vanished
without a gap, and a truncated file left no log line either.

- *Bound the count by the damaged bytes.* That misses truncation, and declares a gap for reports that the cluster has.
- *A high-water mark in the file's header.* It shares the fsync, but can reach the disk before its records, and a small spool has
  both in one sector.
- *An index file of sequence ranges, synced after the records* (chosen). The gap is exact. It costs a second fsync a second, of one
  sector that is overwritten in place. A torn index is harmless, because each of its records was true once.

## Downloads

One chunk of 256 KiB per round trip gave 1.3 MB/s at 200 ms, and at 64 kbit/s no chunk arrived within the 30 s timeout. A fixed
window of 4 MiB would cure the first, but put 9 minutes of data ahead of a rollback in the slow link's queue. The window therefore
follows the delay. It uses 82% of 100 Mbit/s at 200 ms, and 91% of 64 kbit/s with a queue of at most 1.9 s.

The first version measured the whole response time. With 80 robots on one cache, the test did not finish in 120 s of virtual time:
the cache's own queue looked like a full link, so chunks shrank and the cache got more requests. Responses now state their time in
the server.

A site cache that served only complete files brought 200 MB to 8 robots in 34.7 s (one run), against 16 s for the link alone. Passing
chunks on as they arrive gave 28.5, 28.7 and 29.7 s. Robots verify the file anyway.

### 135 robots

Real agents on one idle 32-vCPU machine, 200 MB over 100 Mbit/s and 100 ms. Every run put one copy on the link. Each row adds a change.

| Change | In the cache | On all robots |
|---|---|---|
| None: the cache had the agent's JVM options | 121 s | 121 s (one run) |
| C2 and a heap of 192 MiB for the cache | 43, 60 s | 55, 72 s |
| Robots hash while they download | 44 to 51 s | 44.5, 47.0, 51.3 s |
| Four event loops serve, and a fifth downloads | 20 s | 30.8, 31.5, 36.3 s |

Eight robots had hidden the cache's CPU: one loop sends about 5 Gbit/s, and its own download queued behind the robots. The last row
also has the faster window below, which saves under 1 s. The robots' CPU is the likely rest; they used about 8 s each with their start.

### The start of a download

Ten doublings at 200 ms left a download at 79% to 82% of 100 Mbit/s. Quadrupling while the queue is under 25 ms gives 86%, on a
quieter machine. It raised the longest queue at 64 kbit/s from 1.9 to 2.8 s. Our guess was that a request without a predecessor makes
the link look idle, but excluding those changed nothing (2.7 s). The spacing of consecutive chunks may tell the links apart; it was not tried.
