# Regions on the robot's link, and faults that add no dials

**Problem.** At `9eedafde` on the regional network ([measurements](where-time-goes-9eedafde.md)), robots dialled 4,000 times a second while two of
three ingest nodes were cut off, and 250,000 times a second at 1,000,000 robots after the loss of a region. No gateway could help them. On one machine
such handshakes starved the slow partition that had caused them. And the last 1% of the robots got an order 400 ms after the others.

## Who can tell that no gateway helps

| Option | Verdict |
|---|---|
| The partition's leader answers a probe | No. A saturated partition thread answers nothing, and a partition without a majority has no leader |
| Robots infer it from a degraded standby | No. Two cut-off gateways look the same, and agents of `9eedafde` would not follow |
| The controllers' leader lists the partitions without recent data in each confirmation (chosen) | The gateway then leaves `degraded` unset, so the released agents stay too |

A lost controller majority cannot be told from a cut, and an operator's rollback may then be at one gateway only, so that search remains. The gateway
paces it. The first version allowed 50 dials a second per thread. With 14,000 robots on each of three gateways that is 70 s per dial, which breaks P4's 30 s.
It now allows 400, and the period doubles after the fourth dial of a pass.

## Measuring the regions

| Option | Verdict |
|---|---|
| The kernel's round trip from `TCP_INFO` | No. It ends at a proxy or load balancer |
| The time to the next message after a request | No. A heartbeat that crosses the request gives too short a sample, and the estimate is a minimum |
| A third connection | No. A gateway process has 20,000 file descriptors |
| The standby visits each region, with pings that the answer returns (chosen) | One more dial per agent start with three regions |

The standby ends in the second-nearest region for two thirds of the robots, and in the farthest for the rest. Always taking the second-nearest would be up to
60 ms faster for a robot that loses a packet. But on the regional network the east would then hold a connection of every robot, and the west would get all of its load.

A false suspicion moves a robot to a far region, and at 0.5% loss each robot has a late answer every few minutes. Without a return by swap the fleet
would drift away from its nearest gateways. The timer of the rebalancing dial was also restarted by each late answer, and is now kept.

## Orders on both paths

The standby's copy waited up to 400 ms, so that it would not compete with the first copies for the cores of a machine that also runs the simulated
fleet ([first-rollback.md](first-rollback.md)). On separate machines the gateways are 58% idle, and the wait equals the retransmission that the copy should hide.
Each thread now writes the copies directly after its active connections. The controllers' reports of which gateways lack an order served only that wait, and are deleted.

## The last robots of a region's loss

At 42,000 robots on the regional network, with a region cut 2 s before the onset, 99% delivered again after 6 to 7 s, with 0.9 to 1.1 dials per lost connection.
But one to three robots reverted 10 to 12 s after the order. The causes below come from the code, and each is now a case of `RegionalLinkTest`.

| Cause | Change |
|---|---|
| A robot's own Wi-Fi dropout made it avoid the regions that it had failed to dial, so its next standby and its next attempts went to the active gateway's region | An exclusion only changes the order. Another region always comes before the one in use |
| That dropout had also used up its dials for late answers | The limit applies only while it has a standby |
| Two connections in one region stayed for 2 to 4 minutes | 10 to 20 s |

The run was also short of sockets: after the cut, four gateways with 20,000 descriptors each cannot hold 84,000 connections. One ended with 17,960 active ones and 2 standbys.
