# State for several components

## Problem

Koru knew one model per robot. In a trial by a model, a second team's rollout was refused while another ran. Started afterwards, it undid the first
team's promotion and ended its watch after 28 s. Known-good models, rollouts, orders and restores had to exist per (cohort, component). About 50 classes of the
controller read the cohorts' lineages, and the restore rules among them are where most earlier bugs were.

## Options

Only the last was built. The counts come from searching the code.

| Option | Cost | Verdict |
|---|---|---|
| A component argument for every rule | Changes each of those classes and their tests. A call with the wrong component compiles | Rejected |
| One virtual cohort per (cohort, component) | No rule changes, but cohort ids are in views, partitions, orders and the API, and robot counts would multiply | Rejected |
| A whole state per component, with its own rollouts and decisions | Rollout names, decision sequence numbers, webhooks and the audit log are global, and would need merging | Rejected |
| **One state with a selected component** | Six fields are swapped. Ten loops over rollouts need a filter | Chosen |

`ComponentStates.selectComponent` moves the six fields of the selected component into a map, and those of another out of it. That loses nothing, and copies no
lineage table. `Commands.applyCommand` selects by the command's model or rollout. An import and a restore run the same rule once for each component. With one component nothing is
swapped, so stored states and views are those of the previous release.

A digest belongs to one component, which its manifest names. So most rules, which compare digests or rollout ids, needed no change.

The risk of this design is a loop over all rollouts that lacks the filter. `ComponentIndependenceTest` applies random operations, imports and restores to a cluster with three
components and to three clusters with one, and compares them after each step. Its only failure, at seed 163, was the fixture's: it numbered rollouts, so two components reused one id after a restore.

## Requirements

A list of acceptable digests can be signed, but it would forbid every later release of the required component. The order of registration needs no declaration, but a restore can change it.
So a team declares a version, and a dependent a minimum. A maximum was left out: with one, a promotion can break a requirement, and a dependent's fallback can be unusable.

The controller saves the dependent's rollback in the entry that breaks the requirement. Deriving the selection in the view instead would have left a promoted, watched
rollout that no robot runs, and would have returned to it without a gate.

## Wrong guesses

- An agent without a status entry for a component was first taken for an old one. But a status can predate the component, and `--wait` would then have confirmed a rollback without that robot. The status now has a flag.
- The observed models of all components were to share one list, because a model id names its component. An installed model is not registered, so its id names none.

## On real processes

Three nodes and 19 agents shared three cores, and one agent was of `9eedafde`. Each other robot had three example control processes. Rollouts of `main` (good), `grasping` (bad) and
`navigation` (good) started 3 s apart, with a first stage of 50% and 60 s. The good models cause no incidents.

| Run | `grasping` | `navigation` | `main` |
|---|---|---|---|
| 1 | Rolled back | Held, by [a polluted history](bugs/component-candidate-in-history.md) | Promoted after 110 s |
| 2, with that fix | Rolled back after 2 s | Promoted after 70 s | In a probe from 73 s, which was still open when the cluster was stopped four minutes later |
| 3, at `13e7d5e5` | Rolled back after 1 s | Promoted after 70 s | Promoted after 136 s, and a probe of 30 s |

The rollback itself switched no other component. But the few incidents of the bad model stayed in the stage of `main`, and started its probe. Gates now [discount them](components-on-the-robot.md#harm-of-another-component).
