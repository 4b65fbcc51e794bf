# Memory in a soak

A soak of 54 minutes at 14,000 robots had left an RSS rise of 0.18 GB unexplained, and had seen no controller snapshot. The
next ran 63 minutes at 42,000 robots, with a GC log, native memory tracking, and class histograms of two nodes.
A first attempt ended after three minutes, when other work
exhausted the machine's memory.

The suspicion was a leak, but the live heap was flat. The growth is heap that G1 commits:

| Node, from minute 6 to 56 | RSS | Committed heap | Other memory that the JVM tracks |
|---|---|---|---|
| 1, all roles | +318 MiB | +264 MiB | +27 MiB |
| 3, all roles | +620 MiB | +560 MiB | +28 MiB |
| 4, gateway | +156 MiB | +144 MiB | +9 MiB |

The steps are sudden: one gateway's heap went from 440 to 792 MiB in two collections 0.2 s apart. Long pauses on saturated cores are the
likely trigger. Node 2 reached the heap limit and an RSS of 2.05 GB, so that limit does not guarantee 2 GB. A lower one was not tried.

A restart took 3.5 s longer than that of an empty cluster. It includes the fleet's snapshots and the replay of the bounded logs. One
size of stored data cannot show whether the segments add to it.

## Bounding the resident set

A lower heap limit would also lower the largest inventory that a default node imports. These options ran on different nodes of one
cluster, for two minutes at 42,000 robots, except the second, which ran on all.

| Change by itself | Effect | Kept |
|---|---|---|
| `MALLOC_ARENA_MAX=2` | Memory besides the heap, from 604 to 431 MiB with all roles, and from 419 to 340 MiB on a gateway. No CPU cost | Yes |
| Shrinking the heap, with 20% to 55% free | Heaps of 440 to 540 MiB, but the collector took 0.36 cores instead of 0.24 | No |
| `MALLOC_TRIM_THRESHOLD_` of 128 KiB | 489 and 388 MiB | No |
| At least 60% of the heap free | 0.022 cores for the collector, and a heap of 847 MiB | No |
| Marking from 70% occupancy | 0.025 cores, and a heap of 583 MiB | As 60% |

G1 enlarges the heap when pauses are close together, and when a marking cycle ends with too little free. So the heap now starts at its
steady size, tolerates closer pauses, and marks below the occupancy that would enlarge it. Those three were measured only together, in the
soak of [first-release-performance.md](first-release-performance.md#soak). Its peak was 1.55 GB. It had 16 vCPUs where the earlier one had 10, which may be
part of the gain. The price is a gateway of 1.0 GB instead of 0.7.

One series of restarts with 144,000 files took 26 s, on cores that a fault test saturated. On other cores it took 12 s, as without the files.
