# Report storage: segments outside the snapshot

## Problem

Thirty days of 42,000 reports per second are 109 billion reports. The budget is 4 bytes per report and replica, while a
single-report block takes about 50 bytes on the wire. Snapshots and restarts must not grow with this data.

## Format

Two random 64-bit ids dominate a block, and they repeat only within one robot. So a segment groups its rows by robot, stores
the ids once, and splits the rest into delta-coded columns. Bytes per report, at one report per block with 50 ms of
arrival jitter (the input of `SegmentEncoderTest`, zstd level 1, 15 MiB segments):

| Robots in the partition | Names and ids | Sequence and flags | Arrival | Age | Report | Total |
|---|---|---|---|---|---|---|
| 14,000 | 0.19 | 0.04 | 0.82 | 1.02 | 0.65 | 2.72 |
| 42,000 | 0.62 | 0.10 | 0.86 | 1.20 | 0.65 | 3.42 |

Millisecond timestamps cost more than the reports. Rounding them would save space, but the budget is met without it. The
first column grows with the robots per partition, because a segment then holds fewer reports of each.

[report-index.md](report-index.md) describes how this format was later divided into chunks.

## Replication

A snapshot holds the open segment and one catalog element per retained hour. Each replica builds its own segment files
from the log, and a snapshot is written only after they are durable. A replica that installs a snapshot fetches the rest.

That opens a gap that Raft does not cover: a new voter can lack old segments, so replacing all three replicas in turn
could lose them. A departing replica therefore keeps its membership and files until every assigned node has its segments,
and the partition status has a `fully_replicated` flag for disk replacements.

**What failed.** The flag was first computed from the leader's periodic poll of its peers. The test that replaces each disk
in turn read `true` just after a disk was wiped, went on to the next disks, and lost the partition. Each status query now
polls the peers anew.

## Export

Paging through the open segment would need an order that survives its sealing and a change of leader. Instead the first
page seals it, so an export reads immutable files and is linearizable. The price is one smaller segment per query.

**What failed.** Later pages trusted the local leader flag. A resumed, deposed leader whose catalog ended before the page
token returned an empty last page, so the export looked complete. The independent promise check found it. Every page now
confirms leadership first.

## A month of segments

Every test had few segments, but 30 days are about 144,000. The comparison of files and catalog visited each of them on the partition's
thread, at least twice per new segment. With ranges per directory, its median on a busy host fell from 16, 76 and 81 ms to 7, 8 and 8 ms.
The archiver now keeps only the files that it has yet to copy. The listing at the start still takes 3 s, but in one task per directory,
so segment writes do not wait for it.

## Files that a replica has but does not report

Independent reviews reproduced these losses in the simulated cluster. In each, a replica's list of files was taken for what is on its disk.

| Case | Result | Fix |
|---|---|---|
| Departing nodes restart during a move, report no files and leave the group | `fully_replicated` was true. After their disks were discarded, 3,600 of 20,000 reports remained | It also requires that no replica misses a segment |
| One read fails on each replica, and the partition then moves | The old nodes deleted the only copies | Failed files are retried, and a departed node waits until no segment is missing |
| The archiver fails to read an expired file | It was deleted unarchived | The file stays until it is archived |

The first fix of the last case listed the directory once more before deleting it, and a failure of 5 s defeated it. Keeping unreachable
nodes in the group would also fix the first case, but a dead node would then count toward the majority for the whole copy. The price of the
chosen rule is a warning that lasts until a lost segment expires.

Three more cases lost no data. They are in [bugs/unreadable-segments.md](bugs/unreadable-segments.md).
