# Regions on the robot's link, and faults that add no dials

**Problem.** At `9eedafde` on the regional network ([where-time-goes.md](where-time-goes.md)), robots dialled 4,000 times a second while two of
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
