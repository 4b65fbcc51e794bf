# Running beside one earlier release only

At 9eedafde, 184 lines in 55 files tested or defined a feature level, with names such as `hasThirdLevel`. Every node wrote entries of
level 2, so each new rule needed a check wherever it was proposed, published or applied. A model's review estimated that a minimum of
level 6 would delete 1,500 lines.

## Decision

Programs run beside those of 9eedafde and no older ones. Stored data of every level still opens.

Every new command, partition entry and restored state has at least level 6. So an old directory rises to that level with its first
write, and only the replay of its earlier entries meets an old rule. An older server halts at that write, and asks for its upgrade.

| Option for the old log rules | Why not, or why |
|---|---|
| Replay old entries with today's rules | A command that was accepted can be refused now, which loses a decision. Replicas that took their snapshots at different entries diverge |
| Require a snapshot by 9eedafde first | 9eedafde has no command for that, and the older two could not upgrade directly |
| A frozen copy of each state machine | About 60 classes for the controller alone, each written twice |
| **Keep the branches, and name them in `ControllerFeature` and `PartitionFeature`** | The rules that were replaced whole are in the `migration` packages. When that data is no longer supported, each constant shows what to delete |

## Lines

| | Added | Deleted |
|---|---|---|
| Main sources and schemas | 759 | 790 |
| Tests | 37 | 229 |
| Manual and changelog | 79 | 273 |

The `migration` packages have 652 lines, of which the two lists have 154. Outside them, 103 lines in 30 files name one of those features,
all of them in code that applies entries or restores a state. The estimate was wrong because it counted the replay as deletable: a directory
of 9eedafde can still hold entries of level 1.

## What looked obsolete and stayed

| Code | Why |
|---|---|
| A `Hello` without `obeys_revert_orders` or `acknowledge_on_request` | The wire protocol of 9eedafde documents both as optional. An agent of 0.1.0 looks like any such agent, so it cannot be refused. Only its special treatment went: the revocation that waited 8 s |
| Version 1 of the control socket | Also documented |
| Summaries that name no reports | The same, and old logs have them |
| Stable ids that are indexes | Every cohort that 0.1.0 created has one |
| `DesiredState.reverted` | It served agents of 0.1.0 only, and I deleted it at first. But a returned view in an old log has it, and an unknown field halts a replica. It also separates states, whose indexes must agree between releases |
| `PostedIncidentQueue` | Snapshots and entries of level 2 need it |

## Checks

Nothing would have noticed that deletion, so 9eedafde also wrote 60 random histories with their states and views. `UpgradesTest` replays them,
and `ViewBuilderTest` compares the views.

At 148a482f, all seven paths of `upgrade.py` passed once, with six robots, 24,000 to 78,000 reports each, and no violation. That includes the two against the
instructions, and directories that 9eedafde had taken over with entries of levels 1 and 2.
