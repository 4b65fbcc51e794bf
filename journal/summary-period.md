# A longer summary period for large fleets

**Problem.** At 250,000 robots the servers used 6.2 to 6.7 µs per report against a target of 4.5, and the gateways 4.7 of that. At
1,000,000 robots, dropped packets had set the tail of a rollback.

A gateway's connection threads took 47 µs per robot-second, and the profile was flat: reading, decrypting and handling a frame 46%,
writing every second answer 27%, waiting and polling 10%, the session scan 5%, and `TCP_QUICKACK` 4%. Nearly all of it is cache misses
and kernel time, so no change to Koru's own code could give more than a few percent. The cost follows frames.

| Option | Verdict |
|---|---|
| Answer every fourth frame | A frozen gateway would hide a robot's exposure for longer. Not built |
| Hold a summary, and send two in one frame | Keeps the resolution, but the second looks like a backlog to the gate, and ingest does the same work. Not built |
| A period of 2 s for every fleet | A fleet of 42,000 robots meets its CPU target without the added delay |
| **A period of 2 s from 100,000 robots** | Chosen. The gateway names it in each acknowledgement, so robots need no configuration |

Three gateways ran side by side in one cluster, with 2,000 robots each in a storm. Three consecutive windows of 15 s:

| Per robot-second | 1 s, two gateways | 2 s |
|---|---|---|
| CPU time of the connection and forwarding threads, µs | 63 to 71 | 49 to 56 |
| TCP segments in both directions | 2.50 to 2.60 | 1.50 to 1.61 |
| System calls of the connection threads, under `strace` | 1.6 | 1.1 |

The guess was a third less CPU time. It is 22%, because the answers, at one per 2 s, are unchanged. With 100,000 robots on virtual machines,
the gateways used 3.4 to 4.0 µs per report and all servers 5.4 to 6.6, which still misses the target. That run differs from the one with
250,000 robots in more than the period.

## Costs

First events still close a summary at once, and reverts never waited for a frame. Everything else is 0.5 s later on average, which
the freshness figures do not show, because they start when a summary is sent. A measured value has one sample per summary, so a robot
contributes half as many. The virtual-time evaluation does not model the period. With it forced on, 40 whole-cluster seeds and a live
failover passed.

After a storm that ended on all robots at once, three quarters of them sent in the same one of the two seconds. A random phase per robot
would avoid that. It was not built, because the peak stays below the rate of a 1 s period.
