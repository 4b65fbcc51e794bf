# Memory in a soak

A soak of 54 minutes at 14,000 robots had left an RSS rise of 0.18 GB unexplained, and had seen no controller snapshot. The
next ran 63 minutes at 42,000 robots, with a GC log, native memory tracking, and class histograms of two nodes.
[docs/performance.md](../docs/performance.md#soak) has its figures. A first attempt ended after three minutes, when other work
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
