# Where the time goes, with regions

## Questions for separate machines

One machine has no round trips, loss or regions of its own. On the regional network of [the first table](where-time-goes-9eedafde.md), at 42,000 robots:

1. How much of `evidence_to_revert` do nearest gateways, orders on both paths and the larger windows remove, and what remains?
2. What does the loss of each region add, and how many dials does it cause?
3. What do the counters that bypass the partitions gain by themselves, with and without the ingest nodes?

At 1,000,000 robots, which no smaller run predicts, because batches per partition grow with the number of gateways:

4. Is the storm sustained without elections, at what CPU time per report, and does the fleet survive a region's loss?
