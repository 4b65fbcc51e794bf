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

## After an outage

The changes of this section are **not in the product**: three seeds of the whole-cluster simulation failed with them, for a cause that is not known yet.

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
