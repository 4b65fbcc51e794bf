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

## A double period from 250,000 robots

At 1,000,000 robots the servers still used 6.0 µs per report against a target of 4.3, with an answer to every second frame.

| Option | Verdict |
|---|---|
| A plain period of 4 s | Repeated events, floods, statuses and the spool would all be slower. Not built |
| **Skip the unanswered frame if nothing has happened** | Chosen. Whatever matters keeps the timing of 2 s. The answers keep theirs of 4 s, so a robot notices a lost gateway as soon as before |
| The same from 100,000 robots | The acknowledgements trail by 4 to 8 s, so a storm of 60 s would acknowledge under 950,000 reports/s |

A robot alternates its two periods whatever happens in them. Otherwise a rollback would put the frames of all canaries into the same 2 s.

| Change by itself | Measurement | Kept |
|---|---|---|
| The double period | 13,400 robots on six busy cores, two runs each: the connection threads had 0.19 and 0.21 cores without it, and 0.20 and 0.16 with it. At 1,000,000 (`2ab484eb`, with other changes), the servers went from 6.0 µs to 5.0 and 5.3, and the gateways from 4.2 to 3.6 and 3.8 | Yes |
| Connection threads sleep 30 ms instead of 15 | 185 millicores before and 126 after, one run each, together with the last row and with batches every 320 ms. The simulated robots fell by 17% between those runs too, so the gain is about 18% | Yes. A longer sleep would end the slow start of a replay |
| The scan visits only the sessions that are due | It had 8% of the connection threads. It now has 5% including the heartbeats that it sends | Yes |
| Controllers keep up to 2 s of extrapolated working time per robot | Six stage starts of a good model, with 4,000 robots and 30 incidents per robot-hour: one probe without it, and none with it | Yes |
| A frame without events may wait 400 ms longer for its answer | The guess was that each lost packet made its robot swap gateways twice. With 0.5% loss, only 0.12% of the reports were resent before, and 0.10% after | No |

The guess was a third less time in the connection threads. But a thread then served half as many frames per wake-up, each with colder caches, which the longer sleep undoes.

**Working time.** Events arrive at once, while the working time of the other robots trails by 2 s on average. A candidate's first seconds would therefore look harmful.
A controller already extrapolated from the number of working robots, and now keeps that estimate while it is at most 2 s per robot above the partition's.

**The delay of a rollback.** In the four runs with 13,400 robots, the order followed the reference gate's alarm after 22 and 67 ms without the double period, and after 30 and 102 with it.
At 1,000,000 robots it followed the onset after 1.0 to 1.1 s in three rollouts, against 1.2 s before.

**What failed.** A partition dates the periods of a rebooted robot by its last stored summary, and took each unacknowledged one for a second. Taking each for the robot's period instead
misdated a timeline by 13 s in seed 9, because events shorten summaries. The robot now saves the end times of those summaries. With the double period forced on, seeds 5 to 16 and 101 to 124 then passed.

**Costs.** An outage of 6 s can count as a silence, instead of one of 8 s. `InterimTests` takes a silence within 9 s of a switch for one that began before it, which now also
excuses three quarters of the robots that stop at the switch without a report, instead of half. The virtual-time evaluation of the gate models neither.
