# Ingest partitions: one log for everything

## Problem

A report must count once and a score must survive failover, while robots resend, gateways retry and leaders change. The
gate subtracts consecutive cumulative scores, so a new leader whose score differs from its predecessor's would create
evidence from nothing.

## Choices

These were decided by argument and checked by tests. The rejected options were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Where to deduplicate | On the leader before proposing: it cannot see a predecessor's uncommitted entries, and must parse and rewrite every batch | On apply. Gateway batches enter the log unparsed, and duplicates cost log bytes |
| How replicas learn rollouts | From their own controller connection: replicas would switch stage at different log positions | The leader copies the view into the log |
| Raw report state | A high-water mark: agents send the newest reports first, so backlog arrives out of order | A range set per robot and boot, normally one range |
| Key of a robot's state | Its id: a restore from backup reassigns ids | Its name. Batches carry the generation of their ids |
| Clock of a new leader | The last entry's time: the election would vanish, and retried summaries would seem older than they are | The largest recent offset between entry clocks and local monotonic time |
| When to forget a boot | After a fixed time: a robot that is offline for longer would have its resent reports counted twice | At first after both 3 days and 250,000 further blocks, and now never (see below) |
| Lanes | Two logs: twice the elections and fsyncs | One log, with 512 KiB of reports admitted at a time |

The first design closed one-second ticks by watermark. The gate now scores on arrival, so the watermark decides only
lateness and silence, and a dead gateway delays no alarm from the other gateways' events.

## Evidence

`IngestFaultSimulationTest` sends overlapping blocks through 12 random faults per seed: kills, power loss, pauses,
partitions, reassignments, and full, slow, empty, old or corrupt disks. Seeds 0 to 1,999 stored every report exactly once.
With `tools/mutations/deduplication.patch`, all 15 default seeds fail.

## Closing three exceptions to P3

| Exception | Rejected | Chosen |
|---|---|---|
| A forgotten boot's reports counted again | Refusing unknown earlier boots once one is forgotten: a boot that never connected looks the same. Forgetting boots that the agent declares delivered: an old disk image resends them | A permanent 16-byte record per boot, and refusal after 65,536. Memory grows with agent restarts |
| A restore gave a site's id to another partition | A hash of the site name: blocks carry the id. A partition id in each block: it changes the spool and the directive | The partition is the id modulo the partition count. An import balances by choosing which new site gets which id, so sites that are added one at a time go round robin |
| Reports of 10 to 180 s were neither scored nor flagged | 10 s on arrival at the gateway: a summary also expires while it waits there | 10 s on entering the log |

Reading the restore path also showed that a partition refused for ever the blocks of a site that the restore had removed.
The gateway now marks such a block, and the partition stores it without a site name.
