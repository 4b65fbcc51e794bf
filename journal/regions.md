# Regions and the replacement of replicas

## Problem

Placement counted nodes only. With 18 ingest nodes in three regions, six of 16 partitions had all replicas in one region, and its loss left
375,000 robots unwatched ([table](where-time-goes-9eedafde.md)). A dead node's partitions stayed at two replicas until an operator acted, where one
restart [stops them](restart-rule.md). Any partition without a leader also refused and held every rollout, including those of other sites.

## Placement

| Option | Decision |
|---|---|
| A second algorithm for clusters with regions | Rejected. Placement is a log rule, so the old one would have to stay for replays |
| One algorithm with a constraint, in which no region is a region | Chosen. A move must not lower a partition's number of regions. Without regions it makes the same moves as before |
| Let nodes get their regions one at a time | Rejected. The first node with a region would be a region by itself, and get a replica of every partition. Either all nodes have one or none has, and `node set-regions` is one decision |
| Partitions near their sites | Not built. It would help only the stored path, and a split or a region's loss would undo it |

Spreading keeps each partition's preferred leader, because clients reach a group only through its listed nodes.

## Replacement

| Question | Choice | Why |
|---|---|---|
| Who notices | Every controller adds up samples of the heartbeats, but only while it has a leader | A failover does not restart the ten minutes, and neither a pause nor its own isolation counts |
| Who confirms | The partition's leader must answer after a confirmation of its majority, and must miss the node too | A node that only the controllers cannot reach keeps its replicas |
| One at a time | No move while any reachable replica is joining, or lacks more segments than its leader | It needs no state, so it survives a failover. `fully_replicated` would not do: one segment that is lost everywhere would block all moves for 30 days |
| Where to | Only within the region | After a region's loss, copying a third of all data would load the two others when they carry half as much again |
| Afterwards | The topology lists the node as evacuated until it has worked for ten minutes | Otherwise the next `node add` would move replicas back to the emptiest node, which is the dead one |

Moves use the path of `node replace`: the new replica joins as a learner, and a departing one keeps its files until the others have every segment.

## Rollouts beside a partition that is down

A plan reads only its targets' history, yet asked every partition for it, and the data age was the maximum over all partitions. Both now use the
partitions of the rollout's own cohorts. A rollout that includes a site of the stopped partition is still refused, because it would have no baseline there.
