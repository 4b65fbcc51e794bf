# Running the gate on the controllers

## Problem

The gate of 1197fe1 scored events in the partitions. Every partition needed every plan, and the leader saved a checkpoint
every 10 s. The randomization gate draws canaries and probe arms as it goes, so a draw must be saved before it is used, and a
failover must neither repeat a draw nor reset an error budget. On 1197fe1 a rollback also waited for an election and the
takeover wait: 1.6 s with a killed leader and 3.1 s with a frozen one.

## Options

None of the rejected options was built, so they have no figures.

| Option | Verdict |
|---|---|
| Run the tests in the replicated state machine | Every count would enter the decision log, and any change to the statistics would need a feature level |
| Only the leader runs the gate | A new leader would lack the short windows that hold the evidence of sudden harm |
| **Every replica runs the gate, and the leader saves steps** | Chosen. The state machine applies cohort lists and stores opaque records |

## Rules and their reasons

- **A rollback is sent as an order and repeated in its step.** The gate marks itself as ended in its records. Saving those
  without the rollback would leave a running rollout with no gate.
- **`decide` is not enough.** It consumes alarms and yields one step at a time, so a leader that had lost its majority would
  hold a later rollback behind a step that never commits. `listRollbacks` reads alarms and changes nothing. Followers without
  a leader, and leaders in the takeover wait, use it too.
- **Followers act only on alarms of the last second.** In 400,000 synthetic trials of the earlier change detector, the leader
  alone had 392 false alarms. Followers with 1 s of skew raised that to 530, and to 400 when they acted only without a leader
  and on current evidence. The randomization gate has no such measurement.
- **The gate pauses for up to 1 s after it prepares an operator's advance.** Many steps carry only records, and any of them
  would make the operator's step outdated.
- **The clock follows the saved steps.** Saved washouts and periods are times. With a plain wall clock, a new leader that is
  an hour behind would wait an hour for a washout to end. A replica that disagrees with a saved step sets its clock to it and
  rebuilds its gates. A restart trusts the wall clock for at most an hour, so a longer outage lengthens the watch.
- **An exception in a gate does not halt the process**, unlike elsewhere. All replicas have the same input, so they would
  all halt, and halt again after each restart.

## The start of a large stage

With 60,000 cohorts and the counts of 960,000 robots, on a busy machine, a gate took 143 to 189 ms of CPU time to build, 373 to 619 ms for
an operator's draw, 117 to 256 ms to adopt the saved stage, and 87 to 166 ms for its next review. The profile is flat: about ten passes over
all cohorts, each through several objects per cohort. Only the last option was built.

| Option | Verdict |
|---|---|
| Shorten each pass | None is more than a fifth, and the stall would return with more metrics |
| Draw on a second copy of the gate | It doubles the largest item of the heap, and the work per count |
| Keep an operator's draw in the gate until it is saved | A refused advance would reset the rate rule's evidence |
| Followers act whenever the leader's gate lags | Looks and explanations lag too, and followers that always act add a third to the false alarms |
| **Followers act during a slow stage start, and adopt the stage after the leader** | Chosen. They have the evidence already. A flag in the heartbeat carries it |

A temporary log line after each review gave the gaps, on three nodes with 1,000,000 robots in the inventory and none connected. In three
runs with a start and three advances each, the leader's longest gap was 264 to 585 ms, and a second one followed it. The longest gap of all replicas that
could act was under 90 ms in four of the 12, and 94 to 165 ms in the others. An earlier attempt ended with `not_leader` at the start of the rollout, and its logs were
not kept. The next had collector pauses of up to 0.7 s. An explanation with evidence still takes 190 to 280 ms at this size, and is not delegated.

## A replica that is behind

Each fault was reproduced before its fix, by `RolloutDriverTest`, `GrossHarmRuleTest` or `FleetCountsTest`.

| Fault | Fix | Rejected, without being built |
|---|---|---|
| A cut-off follower ordered a rollback for the declared warm-up of a stage that it lacked | Warm-ups follow the models that robots report. Followers can now defer a stage that has one | Silencing a follower that is behind: the last survivor of a crash often is |
| After a 60 s stall of the gate's thread, the queued updates rolled back a good promoted model. None of them was a gap by itself | The times of updates that arrive together add up | |
| With evidence every 3 s, tenfold harm raised no gross harm alarm in 18 s. The clock drained the score during each gap, and the backlog drained it again | What a gap has drained is a credit for its backlog | A credit for any recent drain: a burst over several updates would earn its own. Stopping the drain of a late partition: the peak rate continues for two seconds |
| Without a majority, a critical event sent no order, because only saved ones counted | Unsaved events count while their partition knows the rollout as active | Counting all: a follower that lacks the promotion then reverts for an event in the watch. A mutation shows that |
| A forced promotion overtook an update that was 6 s in transit, and its critical event was dated after the promotion | Events are dated from the update's sending | |
| After a split, a delayed row of the parent lowered a cohort's counts, so the child's next row repeated its events. The parent's gaps also drained the child's cohorts | A cohort belongs to one partition's stream | |

The credit needs a second without any event of the scope. So the gap of one partition among several busy ones still drains
twice, as does every gap for the fast detectors. Both can delay an alarm, and neither can cause one.

The credit matters only for repeated gaps. Trials had 4,000 robots, a 5 s stall every 10 minutes and seed 771000, 60 for each case, before and after
the change. Tenfold harm that began 2 s before the 40th minute alarmed after a median of 3 s both times (p95 118 and 119 s). A fourfold surge on both models
caused no rollback in either.

## Wrong guesses

- The gates first shared the replica's event loop. With 250,000 robots in 60,000 cohorts they kept it 27% busy and stalled it
  for 0.5 to 1 s at each draw, and the first rollout had four controller elections. They now have their own loop.
- The first clock only moved forward, to the wall clock or a saved time. In two seeded clusters, a short jump of one wall
  clock then ended the 7-day watch 3 s and 3 min after the promotion.
- The controller's tests paused a rollout to keep a passed stage from advancing. Under 100 cohorts a stage is certified by
  swapping arms, which a pause stops, so the stage never passed. They now hold it with a required approval.
- The earlier "cause is probably local" notice is gone. A probe answers that question before the rollback.
