# Reconnection or a standby connection

**Problem.** When a gateway fails during a rollback, its robots need the directive from another one: within 3 s if it was
killed, and 5 s if it is frozen or cut off. Canaries and controls must fail over identically.

## Both designs, measured

`koru sim run` with 6,000 robots on 3 nodes at one report a second, all on the candidate (`start_stage: 4`), and
`live.robots.standby_connection` alternately false and true:

```yaml
actions:
  - {kind: kill, target: gateway, delay: 15s, duration: 12s}   # or pause
  - {kind: rollback, at: previous_start}
```

The machine was a shared 32-vCPU AMD EPYC with a load average of 15 to 130, and above 90 for all of seed 4. No run had a
violation. Times are `saved_to_revert_ms` for seeds 2, 3 and 4.

| | Reconnection | Standby |
|---|---|---|
| Gateway killed | 992, 746, 1,613 | 140, 452, 397 |
| Gateway frozen | 3,067, 3,057, 4,111 | 127, 209, 2,431 |
| Server cores before the fault, mean of 6 samples | 2.09 | 2.21 |
| Sockets per robot | 1 | 2 |

The 2,431 ms was not traced. A robot has no standby for 5 to 10 s after it reconnects, which would explain it.

**First choice** (until commit `30741fb`). Reconnection was the default, and the standby a setting. The standby is clearly faster, but it doubles the
sockets and the writes of every fan-out, also when nothing fails. With 20,000 file descriptors per process, 42,000 robots
would need seven gateways instead of four to survive the loss of one.

These runs moved only 2,000 robots. Reconnection cannot be faster than the stranded robots divided by the handshake rate of
the other gateways.

## The standby becomes the only design

The first choice was wrong, because it rested on runs that were too small. At 42,000 robots, reconnection took 2.0 to 8.3 s
after a gateway was killed, and up to 20 s on saturated servers. With the standby, the same scenario took 0.6 to 1.0 s
(4.8 s in one run at a load average of 116). Three changes removed most of its cost:

- A heartbeat every 30 s instead of every 1.25 s. The robot asks for the standby's health only when its active gateway says
  that it is degraded. Pushing each change of health was considered and not built: gateways notice an election up to 250 ms
  apart, so robots would swap gateways for nothing.
- Directives follow 250 ms after those on active connections, so the duplicates do not delay a rollback.
- A gateway that is short of sockets rejects standbys, so the setting is not needed.

The delayed directive opens a gap: a standby can skip from state A to a later A while the robot got B on its active
connection. So activation is a second `Hello` with the robot's highest stamp, which the gateway always answers.

What remains is the robot that has no standby at that moment, such as one that has just reconnected. A frozen gateway holds it for the
3 s of the silence timeout: in one run 99.9% of the robots reverted within 0.62 s, and the last after 2.97 s.

## Leaving a degraded gateway

A degraded gateway still delivers suspend orders, so a robot keeps its connection while it probes another gateway. Two
versions of the probe were wrong.

1. *Close the probe at once if that gateway is degraded too, and back off for 5 to 20 s.* When the leader's node is cut
   off, every gateway is degraded until the election ends, so the first probe fails. The rollback took 16.4 s at 7,000
   robots. A probe now stays open for 5 s, receives directives, and takes over at its first healthy heartbeat.
2. *Give each probe 3 s.* With 14,000 robots probing gateways that completed about 1,200 handshakes a second, probes timed
   out in the queue, wasted the work and backed off. The rollback had not finished when the partition healed after 20 s. An
   attempt now gets 9 s after one timeout or once TLS is open, and a timeout adds no backoff.

**Not tried.** A receive-only second connection for the canaries of narrow stages would cost 1% to 10% more sockets, and
leave the failover of reports identical for canaries and controls.

## A degraded standby

With the standby always on, a robot can hold it on a gateway that is cut off from the controllers. When the active gateway
then failed, the robot backed off as if it had already tried another one, and its next attempt could go to the failed gateway
or to the standby's. Now a failover to the standby resets the backoff and puts the failed gateway last, and attempts skip the
standby's gateway. `GatewayLinkTest` gives the virtual time until all of 150 robots are on the one healthy gateway of three:

| One gateway degraded for | Then another is | Before | Limit that the test now meets |
|---|---|---|---|
| 60 s | killed | 10.0 s | 1 s |
| 1,300 s | killed | 29.6 s | 1 s |
| 1,300 s | degraded | 20.9 s | 12.1 s |
