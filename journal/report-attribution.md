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

## What became of the known issues

| Issue | Result |
|---|---|
| Wall clocks misdate a critical event | Fixed for events that an agent reports (`CriticalAttributionTest`). A posted incident has only the poster's clock, and a crash signal is dated at its arrival |
| Events during a hook count for the wrong model, in four ways | Fixed: exact with a `digest`, and otherwise ambiguous |
| A report that spans a switch counts for the new model | Fixed: ambiguous |
| A posted incident of a robot that went offline at its switch | Remains. The robot's record arrives after the post, and a stored incident is immutable |
| The timeline misdates a change made offline | Remains. A list of activations would be dated by the same wall clock after a reboot. It must be anchored at the boot's last contact, which was not built |
| Hourly sums misdate a move | Remains. Segments store no cohort. Adding the robot's own would change their format, and a robot learns of a move only once it is connected |

## Nothing could be deleted

The plan was to delete the reconstructions that this replaces. Programs that send no digest, and agents of `9eedafde`, are supported, and still need them.
`RestartDetector` could go, at a price: a restarted candidate's collision during `activate` would hold the stage instead of rolling back, while the robot keeps the model.
