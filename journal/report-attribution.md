# Record which model a report belongs to

**Problem.** A report had no model, so the agent inferred one, and the gate dated critical events by clocks. Six known issues of `9eedafde` came from that.

## Decisions

| Choice | Alternative | Why |
|---|---|---|
| A report names its `digest`, and `running_millis` since a switch. The agent decides whether it spans the switch | Each client decides | One rule, not three |
| A report spans a switch only if the switch is over 750 ms after its start, and after its connection's previous report | Any overlap | A loop that reports and then switches always overlaps a little, by up to the 500 ms for which it waits for a grant. Its first collision would have held the stage instead of rolling back |
| Summaries and spooled blocks carry an `Attribution`: the rollout, or that the model is ambiguous | A durable list of activations, which they cite | The spool is durable already, and a block needs no lookup that can fail. A batch keeps it in its table of models, so a row costs nothing more |
| Ambiguous events are stale events of no model | Give them a model id of their own | Totals stay exact, and exports and timelines show no model that does not exist |
| A cohort's critical count is the larger of the attributed and the dated one | Replace the dated count | Posted incidents, crashes and agents of `9eedafde` have no attribution. Both are lower bounds of one number, so nothing counts twice |
| The directive says that a candidate is unpromoted | The agent infers it | A probe makes a promoted model the candidate, with the same rollout id |

## The activation log

Attributions say which model a *report* belongs to. The timeline also needs the times, and took those of offline changes from the spooled reports.

| Choice | Alternative | Why |
|---|---|---|
| The log is part of the status | Its own message, with acknowledgements | A status is resent on each connection and never expires unless replaced. The next summary's acknowledgement covers it |
| It is saved only without contact | Save each change | Two more writes for each switch of each robot, for periods that the partition has within a second |
| A period is dated from the last stored summary | From the robot's previous change; by a server's wall clock | That change can be weeks old, and 100 ppm are then minutes. A gateway with a wrong clock would misdate all its robots |
| Its periods enter the timeline as reports did | It replaces the timeline's end | A delayed status of an ended boot would then delete newer runs |

The partition no longer reads the blocks of such a robot for its timeline. That gained [nothing measurable](direct-counters.md#measurements).

## What became of the known issues

| Issue | Result |
|---|---|
| Wall clocks misdate a critical event | Fixed for the events and crashes that an agent reports (`CriticalAttributionTest`). A posted incident has only the poster's clock, and an agent of `9eedafde` names no rollout, so those remain |
| Events during a hook count for the wrong model, in four ways | Fixed: exact with a `digest`, and otherwise ambiguous |
| A report that spans a switch counts for the new model | Fixed: ambiguous |
| A posted incident of a robot that went offline at its switch | [Remains](bugs/unreported-switch-hides-posted-incident.md). The robot's record arrives after the post, and a stored incident is immutable |
| The timeline misdates a change made offline | Fixed by the activation log (`OfflineTimelineTest`) |
| The gate misses the events of a robot that moves during an outage | [Fixed](bugs/move-during-outage-hides-events.md): reports name their cohort |
| Hourly sums misdate a move | [Remains](bugs/move-during-outage-misdates-hourly-sums.md). Segments store no cohort |

## Nothing could be deleted

The plan was to delete the reconstructions that this replaces. Each still has a user that is supported.

| Reconstruction | Still needed by |
|---|---|
| `ModelRuns`, `RecentEvidence`, `OpenReportPeriod` | Agents of `9eedafde`, and the replay of logs up to level 6, whose result must not change. The activation log's periods use the first two as well |
| `TimelineClock` | Every timeline: it converts the log clock, by which the activation log is dated |
| `MissedImports`, `MoveHistory` | Hourly sums and posted incidents, which name no cohort |
| `ReportClock` | The agent's dating of reports that waited in its socket |
| `RestartDetector` | Programs that send no digest. Without it, a restarted candidate's collision during `activate` would hold the stage instead of rolling back, while the robot keeps the model |

`LostModel` became part of `ReportAttributor`. Once agents of `9eedafde` are unsupported, the inference from blocks can move into `migration`.
