# Pacing raw reports on a shared uplink

**Problem.** At `9eedafde`, a site whose uplink carried 80% of its load took 51 to 60 s to revert and violated P4. Each robot may have 16 KiB
unacknowledged, which for 1,000 robots is 26 s of a 5 Mbit/s link. The router dropped packets, connections timed out, and everything was resent behind a new handshake.

## Options

| Option | Verdict |
|---|---|
| A second connection for raw reports | No. It shares the router's queue, and gateways are short of sockets |
| A delay-based window, as in LEDBAT | No. One packet for each of 1,000 robots is six times a 256 kB queue |
| A token bucket whose rate follows the delay | No. A backlog block has 4 KiB, so a site's robots would save up and send at the same time |
| A budget with each ping's answer, with stochastic rounding (chosen) | The sample is one round trip old instead of 2 s, and the block replaces TCP's empty acknowledgement |

The constants come from a coordinate search in a queue model with 20 to 1,000 robots, round trips of 80 to 300 ms, queues of 50 ms to 5 s, replays, random loss and
a stall of 1.5 s. `BlockPacerTest` keeps its unbounded-queue cases.

## What failed

| Version | Result |
|---|---|
| Tripling in slow start, until one delay above 100 ms | Queues of 2 s and a link 70% used in a replay |
| A tenth of the rate after any delay above 500 ms | Best with a queue of 50 ms. On real TCP the first seconds of the limit then hit every robot, and the link stayed 60% used. Only a repeated loss now has that effect |
| Pacing timely reports always | 100 ms of jitter held a robot with 9,000 reports a second to a fiftieth. They are now paced only after a delay above the target |
| A 2 s summary period without more | Reports also reached the spool a second later, which `AgentFaultTest` found |
| Pacing alone, after a 12 s outage | 5 dials per lost connection, and most robots stale for 20 s. Standbys that were promoted without a network held 6 s of frames each, and three handshakes per robot overlapped. Without those two: 2.3 dials |

## Limits

With a router queue of only 50 ms, loss is the only signal. In the model a replay then has a summary delay of 7 s at the 99th percentile, with the link 94% used.
The round trip includes the downlink, so a download that fills that queue also holds raw reports, down to 16 bytes a second.

## Results

1,000 robots at one site with 100 reports a second each, an uplink at 80% of that load, and four shared cores. Each row is one rollout, and none had a violation.

| Case; seed | Version | `onset_to_revert`, s | Link used; by data stored once | Dials per lost connection |
|---|---|---|---|---|
| Real TCP behind HTB; 3102 | An earlier one, which always paced | 5.0 | 100% from the fifth second; not measured | 2 dials in all |
| `limits/uplink`; 3111 | Final pacer | 5.4 | 100%; 94% | None lost |
| `limits/uplink-replay`; 3103, 3104 | Pacing alone | 12.6, 10.9 | 82%; 59%, 61% | 4.9, 4.8 |
| The same; 3107 | Second attempt after 4 s, and no block before the first answer | 6.2 | 86%; 73% | 2.3 |
| The same; 3113 | Second attempt after 1 s, which clusters with regions keep | 8.1 | 85%; 67% | 3.0 |
| The same; 3114 | Second attempt after 3 s (not kept: a robot then passed two failed addresses too slowly) | 172, see below | 85%; 71% | 2.2 |

The replay's 110 s include the 12 s outage, so at most 89% can be used. Its first 20 s after the outage carry handshakes and repeated summaries, with heavy loss.
In seed 3114 the gate had withdrawn the candidate for a probe 47 s before the onset, and proved the harm with short returns, so that time says nothing about the link.

## After an outage: the first attempt

This code was lost. Three seeds of the whole-cluster simulation had failed with it (16, 32 and 53), for a cause that was never found. The second attempt passes them.

The link is up for 98 of the replay's 110 s, and TCP's acknowledgements and the pings take 6% of it. One handshake per robot takes another 2.3 s. So the limit is 82% of the 110 s, or 92% of the time that the link exists.

When the link returned, every robot repeated 12 summaries at once: about 3 s of the link, into a queue of 0.4 s. Retransmissions backed off past the 6 s silence timeout, so the robots dialled again.
The losses also drove every rate to its minimum, and the link then idled for 10 s. Each row adds to the previous one, on five shared cores, and no run had a violation.

| Change | Seeds | Stored once, of 110 s; of the 98 s | Dials | Freshness p99, s | 99% deliver again after, s |
|---|---|---|---|---|---|
| None | 9321 | 67%; 75% | 3,583 | 12.5 | 23.7 |
| The simulator discards a closed connection's unsent data, as `SO_LINGER 0` does. This is no gain of the product | 9325 | 70%; 78% | 2,778 | 10.2 | 19.5 |
| A ping first, then a random wait of up to 6 s that follows the queueing delay | 9324 | 72%; 81% | 1,822 | 4.4 | 12.3 |
| For 20 s, a queue reduces the budget and not the rate | 9601, 9606 | 77%; 86% | 1,743; 1,798 | 3.2; 4.0 | 14.8; 16.6 |

A longest wait of 3 or 10 s, and ending those 20 s at the first short delay, all gave 77% too (seeds 9602 to 9605 and 9607).
The price is one round trip for a robot that returns alone, and up to 6 s for one that returns behind a queue. A gateway that has just started is slow too, so its answer causes no wait.

In seeds 9325 and 9607, a probe's returns gave the model back to about 300 robots, and the rollback came after 278 and 273 s. In 9607 the probe had withdrawn it 3.3 s after the evidence.

Two runs on overloaded cores measured the site's load before the storm had begun, and so limited the link to 1.1 Mbit/s. That is less than the summaries alone. With and without the wait,
the robots then dialled 85 times a second until the limit ended, and 1 to 2% of the link was stored. Dials have no backoff that follows the uplink.

All three changes stored 76 and 75% of the 110 s, or 86 and 85% of the 98 s (seeds 9611 and 9612, on an overloaded host), with an `onset_to_revert` of **174** and 5.7 s. The first had the model withdrawn
1.7 s after the evidence, and given back to 95 robots.

## After an outage: the second attempt

**Method.** Real agents and servers ran in virtual time behind the simulator's `SiteUplink`, with the times of `uplink-replay.yaml`, 400 to 1,000 robots and a queue in proportion.
Temporary counters in `RobotLink` assigned every carried byte to a kind. A run took 20 s, and the old code stored 75 to 76% in it, as it does on real processes.
All robots begin their storm in the same 100 ms there, so without an outage it shows 82 to 85% where real processes have 88 to 94%.
Shares in this section are of the 98 s in which the link exists.

| Share of the capacity, 400 robots, seed 5 | Before | After |
|---|---|---|
| Stored once | 75.1 | 84.8 |
| **Idle** | **11.6** | **2.3** |
| Handshakes; `Hello` messages | 5.7; 1.1 | 4.5; 1.1 |
| TCP's acknowledgements | 3.1 | 3.3 |
| Data that was resent, or not yet acknowledged at the end | 2.8 | 2.9 |
| Pings without data; copies of counters | 0.1; 0.2 | 0.4; 0.2 |
| Repeated summaries, which are part of the stored data | 2.5 | 2.4 |
| Dials per robot; freshness p99, s | 2.45; 5.4 | 1.61; 1.5 |

Idle time was the largest loss: the recovery's packet loss drove every rate to 16 bytes a second. The rest cannot fall much below 8%, because each robot needs
one or two handshakes. Each row below adds to the previous one (400 robots, seed 1).

| Change | Stored once | Freshness p99, s |
|---|---|---|
| None | 76.1 | 3.2 |
| Blocks that meet no queue are replaced at once | 77.0 | 5.0 |
| A ping first, then a random wait | 78.7 | 1.7 |
| A least rate of 250 bytes a second for 20 s | 82.4 | 1.2 |
| The simulator sends no handshake for a socket that was closed before it connected. This is no gain of the product | 83.1 | 1.3 |

The first change matters more for a robot that returns alone, which no longer needs one second for each doubling. It gave `ReportSpoolTest` its limit of 3 s back.
A least rate of 400 instead of 250 gained another 0.7 to 1.6. The product has 500, which is near this scenario's fair share; on a slower link the delay still reduces the budget.

| Not kept | Result |
|---|---|
| Replacing blocks up to a delay of 100 or 150 ms | Within 0.8 either way. The further pings cost what the shorter idle time gains |
| A longest wait of 1.5 or 6 s instead of 3, or none | The same share. Without a wait, the freshness p99 is 3.9 s instead of 1.2 |
| Cancelling pending dials once a connection works | 1.5 less: handshakes that had been carried were repeated |
| The second overlapping dial after 4 s, once the first pair has failed | 0.5 more, and 2 after an outage of 40 s. But robots then passed a lost region too slowly (`RegionalLinkTest`) |
| Discarding a timed-out connection's unsent data (`SO_LINGER 0`) | 0.3 more, for a new method in every transport |

[Evidence](../docs/evidence.md#measured-delays) has the results on real processes: 76.0, 77.2 and 77.5% of the 110 s, which is 85.3 to 87.0% of the 98 s.

### What remains

- **The recovery is not clearly faster.** In virtual time, 99% of the robots have had an acknowledgement within the last 4.5 s after 12 to 16 s, with the old code and the new.
  The link is full meanwhile, with up to three handshakes and 12 summaries per robot. The live `recovery_ms` is 19 to 27 s. It counts a robot as stale after 3 s, although
  one with a summary period of 2 s can wait 4 s for news: in the run with 27 s, 2 of 1,000 robots were stale after 15 s. Resumed TLS sessions and merged summaries would shorten it.
- **At 40% of the load, a site does not recover from the outage**, with the old code or the new: 10 to 13% of the link is stored, 70% carries handshakes, and each robot dials 21 to 25 times in 98 s.
  Connections time out in the loss, and each replacement costs 4 kB. Dials need a backoff that follows the uplink. The hard part is to tell that from a failed region, which must be left within 5 s.
