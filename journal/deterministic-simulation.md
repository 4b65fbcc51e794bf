# Deterministic simulation of the whole cluster

**Problem.** The dangerous bugs lie between roles: a membership change during a restart, or a grant during a failover. Real-process runs reach about four faults a minute and cannot be replayed.

**Choice.** A pure core with its own simulator for each role would leave the connecting code untested. Instead, the first commit defined interfaces for threads, clock, network and disk, and every role and the agent use only those. `koru sim seeds` starts the same `Node` class as `koru server`, with the same simulated robots and history checker as a live run. TLS, framing and HTTP are outside it. A seed is about a million events, 20 faults and 30 decisions, and costs 1.7 CPU seconds.

**What the first 300 seeds found.**

- Five seeds never recovered. After `node replace`, a restarted node knew only the committed topology, which no longer listed a peer that was still a Raft member, so the restart rule waited for ever. Members' addresses are now part of the Raft configuration.
- One seed was an error of the checker: rolling back a rollout twice succeeds without a second decision.

**A wrong guess.** With no limit on overlapping faults, the cluster was down for most of a run and nothing was tested. New faults now wait while too many nodes are affected.

**Can it fail?** The next 8,000 seeds passed, which proves little by itself. So the patches in `tools/mutations` ran against 500 seeds each.

| Rule removed | Failing seeds |
|---|---|
| None | 0 |
| Deduplication | 448 |
| Fsync of the log; of the agent | 312; 57 |
| Epoch check | 3 |
| Quorum confirmation; restart rule | 1; 1 |
| Grant expiry; takeover wait | 0; 0 |

Random search rarely or never finds the fencing mutations, presumably because they need a rollback close to a failover, while a grant is in flight. `tools/check-mutations` therefore uses directed tests, and the models in `models/` cover those interleavings exhaustively.

## Random faults on real processes

`scenarios/faults/random-faults.yaml` ran on four 8-core virtual machines with 25 faults each (seeds 19 to 22, 14,000 robots, 420,000 reports/s). Three of the first four runs ended early, because a simulated robot's socket had taken a port of a starting node. Two of the repeats ended on a histogram bug in the simulator. After both fixes, each seed had passed: 654 million reports stored, no violation and no rollback.

## The long runs

| Commit | Seeds | Failed | Note |
|---|---|---|---|
| `00aa036` | 52,910 | 0 | Stopped, because the promise check had found gaps in the checker |
| A draft of the stricter checker | 27,000 | 266 | It matched a known-good grant to the rollback of another model |
| `35d1c42` | 104,000 | 0 | The corrected checker, on the draft's seeds and more |
| `7b0396a` | 13,600 | 0 | After the last fix of the agent and of the checker |
| `d3df412f` | 1,500 | 14 | With timelines and gate counts. All were bugs of the product: dates in timelines, `robot worst`, and a moved robot under a wrong clock |
| A draft of `1899d54f` | 2,000 | 7 | Three more bugs of timelines and statuses, one of restores, and two errors of the checker |
| `0aaa4adb` | 1,600 | 2 | One error of the checker |
| `f412afe6` | 700 | 0 | No run of 2,000 seeds has passed on one commit since timelines are checked |

A late change made the agent lose a status update, and no seed noticed: the liveness phase asked the robots which model they ran, not the controllers. It now asks both. With that bug, 9 of 30 seeds fail.

## What later seeds found

A run of 500 seeds from 4600001 at `cb05de8f` was stopped before its end, because 64 threads needed 60 GB. Four had failed, all for bugs of the product. Each passes with its fix alone applied to that commit.

| Seeds | Cause | Fix |
|---|---|---|
| 4600124, 4600322 | A robot had no address in its nearest region, so its first choice could be the farther of its two gateways. One was better as the nearer, and the other as the first choice. It swapped them every second, and no report was acknowledged | The first choice does not win against a nearer gateway |
| 4600362 | During an outage, a gateway dropped the status of a closed connection after 15 s, but stored its later frames. The partition took those as proof of the status, and dated a switch 26 s late | The status lasts as long as those frames |
| 4600009 | Two starts of an agent without contact gave one run of "no model", which resumed after the only time that the agent had saved its known-good period | That run resumes at its own evidence |

The next 500, from 4610001 at `8ea9ca9f`, had two failures. In 4610333, a directive crossed the `Hello` that activated a standby, and passed for a round trip of a few milliseconds. The robot then saw a queue of 250 ms
that did not exist, and paced its raw reports to 16 bytes a second. Only the first `Hello` is now timed. 4610464 was an error of the checker.

Two changes were to the checks:

| Check | Change |
|---|---|
| `DecidedModels` | A moved robot may stop although it has stored a model that a probe has withdrawn from its new cohort, or whose promotion that cohort never copied (seed 4610464) |
| The last rollouts of several components | The operator first rolls back each promoted bad model, and waits for the confirmation. A promoted bad model had gone on, and the gate rightly probed the good ones beside it for over 300 s (seeds 41 and 65) |
