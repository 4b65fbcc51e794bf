# What a rollback undoes, and what an import may change

## Problem

The first release treated a rollback as "revoke this digest in these cohorts, in every rollout". Reproduced results:

- Promote v2, start a downgrade to v1, roll both back: no cohort had a model, and every command refused v1. A rollback left
  some cohort without a model in 38 of 300 random histories.
- A late rollback ended a later rollout of the same model.
- Directives kept 32 revocations, so a recall was forgotten. A retry removed its model from the list, so a robot that had
  missed the rollback ran it without a lease.
- A new cohort got the most common *lineage* of its class, or else the first baseline. After 310 one-site promotions, every
  site had its own lineage, so a two-site experiment won.
- `rollback --wait` looked only at the present robots of the rollout's own cohorts.

## Options for the rollback

| Option | Result |
|---|---|
| Revoke everywhere, but never a cohort's oldest model | Fixes the sample. With v0, v1, v2 the same two rollbacks land on v0, which no robot has: the fleet stands still for a download |
| Undo only this rollout's promotion (chosen) | Two rollbacks give the state before both rollouts. Robots have that model |

The price was that a model that was rolled back as a downgrade could return as the fallback from its earlier promotion, which
the first release had ruled out. The objection to the first option had also lapsed, because robots now store two fallbacks. So
the two were combined: a rollback ends its own rollout only, and removes the earlier promotions of its model, except the oldest
model and the last fallback. In that remaining case the choice is between this model, a refused rollback and stopped robots.

A promoted downgrade must be revoked, or robots would need a grant to leave it. It is then both revoked and a fallback, and the
directive says both. A downgrade that was only a candidate is not revoked, because agents of the first release delete revoked files.

## Options when a cohort has no fallback

| Option | Why not |
|---|---|
| Stop the robots | The gate, with a false rollback rate of up to 1%, could stop a fleet |
| Refuse the whole rollback | One small cohort would delay the revert of all others |
| Revert the others, omit it and page (chosen) | The saved decision lists only the reverted cohorts, so the bound on reverts holds for it |

## Retries

The agent of the first release applies revocations to its two stored slots only. Keeping a retried candidate in
`revoked_digests` thus demotes it on robots that missed the rollback, with no change to any agent.

## Directive size

A permanent revocation adds 66 bytes to every directive, so about 15 would fill a packet. A connection's first update and
every grant have the whole list; later updates have only the additions. "Always send the newest few" fails when a gateway skips
a promoted retry and its rollback, because the list then looks unchanged. A count of lifted revocations detects that.

## The gate's command

The first schema had probes with ids and one action per event. It was replaced before use by the gate's own step message,
which has only arms. Offline trials and the state machine then apply the same message, with no conversion in which they
could differ. Probe starts and ends are notices. Since canaries are drawn at each advance, all targets prefetch from the start.

## Old entries

Branching on the level inside each rule would have spread the old behaviour over five classes. `FirstLevelRules` keeps the
three replaced commands as they were. `UpgradesTest` replays about 500 commands that the first release wrote, and compares
the whole state with the snapshot that it reached. The upgrade restores forgotten revocations from the decisions.

## What the reference model found

| Finding | Fix |
|---|---|
| A probed cohort that became a canary of the next rollout had the promoted model nowhere in its directive. Revoking the old model then sent robots to a file that they could have deleted | It becomes the prefetch |
| Writing the rule down showed that a cohort which had copied a promotion could be given its rolled-back model without a retry | The check uses the cohort's revocations |
| "The most common lineage" could not be stated in the manual, because lineages differ in invisible fields | Copy the largest cohort |

The reference was written after the state machine, so it checks the manual and the combinations, not the choice of rules.

## Labels

"A label is a value that all robots of a cohort share" lets one odd row drop a label, and an exclusion then silently misses
that cohort. A cohort therefore has the values of all its robots, and exclusions err toward excluding.

## The faults, replayed on the first release

The Java tests of these faults do not compile on `1197fe1`. `tools/promise_check/regressions.py` therefore repeats them with real
processes, through the commands that both releases have. Each of its 37 tests failed at its assertion on `1197fe1`, and passed on this
release. It takes about half an hour on four busy cores, so CI runs only the Java tests. Four more faults were replayed separately:

| Fault | Run on `1197fe1` | Result |
|---|---|---|
| Different boot clocks | `test_frozen_agent_with_another_boot_clock_loses_its_canary` | The canary still ran after 130 s |
| A forked worker | `test_forked_worker_does_not_keep_the_socket_open` | The socket stayed open |
| An agent restart during a load | `test_agent_restart_does_not_start_a_second_load` | Two loads |
| The end of summer time | `FreezeWindow.isActive` for 22:00 to 02:30 in Berlin | Inactive at 00:45 UTC, active at 00:15 and 01:15 |

Three tests at first passed on `1197fe1`, because their faults need more than their descriptions say. An outage bans a model only if the
gateway stays healthy. A revoked token keeps its identity only on a node that missed the revocation. A promotion undoes a suspension
only if no gateway keeps the order.

## Caveats in the manual

Rereading them found two more to fix. An hourly export put all of a moved robot's hours under its current task, and `/metrics` named
rollouts without a token. A second reading found the [reissued ids](restores.md#stable-ids) and two more. One invalid value dropped a
label's whole column, so a new cohort escaped an exclusion. From a robot's 17th move on, exports and posted incidents used a later cohort.
These remain:

| Caveat | Why |
|---|---|
| An offline robot keeps a recalled promotion, or falls back to one | It cannot learn of the recall. With a lease, every long outage would take working robots off their model |
| A controller that is cut off accepts a revoked token for its status and for reverts | It cannot learn of the revocation, and a rollback must work without a majority |
| A power loss takes the last second of reports, or a recall that is not fsynced | Neither was confirmed |
| A full spool turns its oldest reports into a counted gap | Any disk is finite, and the alternative drops the newest |
| A restore or forced recovery loses what no surviving node or robot has | No copy exists |
| A restore under a clock that is behind an earlier restore is ignored | After a loss of all servers, only a clock orders two restores of one backup |
| Reports of the first release's agents can lack the name of a site that a restore erased | They carry 31 bits, and no server has the name until the next import |
| Those agents do not keep unsaved orders, or measure the time in transit | Their code is released. Upgrading them fixes it |
| A gap is an upper bound | The control process cannot tell a lost report from a lost confirmation |
| A backup has webhook secrets | A restored cluster must sign with them. The download needs its own role or an admin, and the file has mode 600 |

## Empty selector lists

The first release documented that an empty list matches all, and its CLI sent `[]` for each absent one. So the server cannot tell
that CLI from a script that found no sites. Commit 6ce8406f refused both. We reverted it, because it broke documented specs, and
every `rollout plan`, `rollout start` and `model baseline` of the released CLI. A rollout that is wider than intended still has its
stages and its gate.

## Custom specs on the gate

We ran 560 random specs on fleets of 6 to 24 cohorts, with takeovers, freezes, failovers and overrides. A third had tenfold
takeovers. The first 120, before any fix, had 20 good models held for four days and no false rollback.

| Finding | Change |
|---|---|
| A cohort that ran out of switches kept its last swap arm. Those on the old model kept being drawn, so a 10% stage ended with every cohort on the candidate | It returns to the stage's assignment, and the gate pages |
| A takeover of all canaries held the stage for ever | The stage draws again. That draw spends the stage's look budget a second time |
| A stage that lost canaries before they had switched never began to count | It begins after the switch timeout |
| A lone cohort can never be certified: its count test has no control | Without a stated limit, the test goes to the watch after six periods. Mild harm in such a rollout is left to the detectors |
| With probes off, one draw over a few cohorts cannot reach the level | The hold stays, because nothing could confirm harm later either. The gate pages and says why |
| With `max_switches: 4`, no probe could start, and tenfold harm only paged | The minimum is 10 |

## Cost

Three nodes with all roles and default heaps shared one 8-core virtual machine, with no robots connected. Times are for
HTTPS requests on new connections.

| | 42,000 robots, 310 one-site rollouts (three runs) | 1,000,000 robots, 60 (two runs) |
|---|---|---|
| Import, through the CLI | 4.5 to 6.2 s | 11 and 16 s |
| Start: median; slowest | 61 to 113; 276 ms | 144 and 174; 274 ms |
| Saving a rollback, median: alone; among all | 54 to 207; 88 and 129 ms | 65 and 68; 72 ms |
| From starting all nodes to a saved decision | 11.6, 17.5 and 17.6 s | 25 and 41 s |

Both runs at 1,000,000 robots changed their leader between the import and the end of its preview. Applying that import takes
about 0.5 s of CPU time on the log's thread, and a second upload of the file fills the default heap (a full collection of 0.8 s).
