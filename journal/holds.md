# Holds and local guards

The rules are in [docs/holds.md](../docs/holds.md).

## Decisions

- **A held known-good model changes slots with a fallback**, as in a probe. A reboot and a hook's watchdog then need no knowledge of holds,
  and the return needs a grant. A hold names a digest, because promotions, moves and restores change every other id.
- **Releases are per robot**, in a section of the view, at about 12 bytes each. A list per cohort would send each robot its neighbors' ids.
  An id alone does not suffice, because a site's robots share the id of its hold and a probe releases one cohort at a time.
- **Forgetting a hold or a release is safe.** The robot stays off the model and uploads the hold again: on each connection and
  directive, and every 5 minutes. So the upload needs no acknowledgement to the robot.
- **Holds are no evidence in a probe's exact test.** No guard runs on the old model, so the arms are not exchangeable in that respect.
  Held robots only keep the remaining ones from refuting the harm.
- **A flood that guards have seen gets the flood's reversal.** For 10 robots in virtual time, one run each, the time from the reconnection
  to the rollback fell from 39 to 8 minutes, and that to the clear of a good model from 37 to 27.

## False holds

The target is at most 0.1% of the robots in a week. The first default, 2 incidents in 600 s, held these of 5,000 robots of a good model, where 5 are allowed:

| Events per robot-hour | 0.00001 | 0.0001 | 0.001 | 0.005 |
|---|---|---|---|---|
| Shifts, shocks and unequal rates | 0 | 0 | 0 | 6 |
| And bursts: a fifth of the incidents repeat about 4 times, 1 to 10 s apart | 0 | 6 | 69 | 363 |
| The same, if only a gap of 30 s separated incidents | 0 | 0 | 0 | 10 |
| And faulty robots and blocked aisles, which add 45,000 events of the metric | 2,675 | 2,699 | 2,743 | 2,843 |

One counter served two purposes: it counted a burst again after 10 s to catch floods, and so caught bursts too. The default now has a rule for each.

**The flood rule** counts raw events. A script drew 600,000 obstructions of one robot, and 4,000 Poisson floods of one event a second:

| Events, window | Obstructions that reach it | Floods not held after 29 s |
|---|---|---|
| 10 in 20 s | 0.8% | 0.05% |
| 12 in 15 s | 0.01% | 1.5% |
| **14 in 20 s** | 0.02% | 1.3% |
| 15 in 30 s | 0.2% | 0.15% |

My first estimate, 3 in 10 million for 10 in 20 s, was for one burst. Two that overlap in an obstruction dominate. So the count grows with the metric's rate.

**The incident rule** takes its count from the history:

| Option | Result |
|---|---|
| A geometric tail with the measured share of repeats | Rejected on paper. Rare obstructions among isolated events give a small mean share and a long tail: about 0.7% of the robots |
| A threshold that each robot learns | Rejected. A robot has a critical event once in years |
| Count the days without events as evidence of rarity | Rejected. The history cannot tell them from the days before the metric was reported, which is the usual state of a first rollout |
| **Upper bounds of the rate and of the share of repeats, with a Poisson size for an obstruction, and 0.3% of the robots at x60** | Built. [The results](../docs/holds.md#default-guards) |

The price is that the count is 2 only for a very rare metric with a long history, and 12 to 20 otherwise. The history has no raw counts and no counts per robot.
The distribution of each robot's largest count in a window would replace the assumed obstruction, and could lower the count for isolated events. The constants come from the simulator's nuisance,
which the test also uses, so real obstructions that are longer will hold more. The simulator's good models never crash, so the `crash` guard is not measured.

## The release of a probed hold

| Option | Result |
|---|---|
| The gate infers the release from a hold that vanishes | Rejected. A probe releases holds itself for each return, and then the operator has nothing left to release |
| The controller deletes the probe's record | Rejected. Only the gate's steps change arms and records |
| **The state lists the dismissed cohorts until their next hold, and the gate reads that** | Built. It survives a failover |

Two mistakes showed in tests. A release in the tick after the probe's start found no entry of the hold, so the start now writes it. And the probe had raised the detector's
odds without any event, which started the next probe at once.

## A good model at a site without events

With 24 real agents, one probe of a command's hold needed 23 minutes to clear a good model, and a second was undecided after 31. A period lasts for a planned
number of events, up to an hour, and most coins give the old model. A site without events shows nothing in either arm.

| Option | Result |
|---|---|
| Count an open return toward the clear | Not built. The wait for the first coin remains, and with a history of no events a return expects none |
| A higher probability of a return | Not built. The wait is shorter but still unbounded, and each return proves less |
| **One return of all cohorts without a coin, until the first sign of the rise** | Built. The same run cleared after 235 s. A clear spends no error budget, so it needs no randomization |

- The first version began 35 s after the upload, and `ComponentSiteNodeTest` failed: a site that a person had reverted was back on the model before anyone could answer the page. Commands now wait for 5 minutes.
- A site node's hold with a moderate ratio gets no screening. Its site has events, and the screening's two or three prove nothing.
- The probe of a `crash` guard has fixed periods, and no screening.

## The checker's rule for a probe's old model

`ObeyedHolds` requires a grant for the return after a release, unless the released model is the old one of a probe. Removing that exception would need the
agent to wait for a grant before it leaves a suspected model, which is the one switch that must never wait. It stays, and P2 now states it.

## Defects that the checks found

| Check | Defect |
|---|---|
| Seeds with holds, 8 of the first 12 | The controller dropped a hold of a probe's old model as unassigned, so nobody could release it |
| Seed 30066 | A probe demoted a robot into the old model that it held. The checker had excused every robot that holds that model |
| `test_site_node.py` on busy cores | `site status` loaded its JSON mapper after connecting, and the node closed the silent connection |
| `holds.py`, seed 4902 | In cohorts of 3 robots, the guards ended a return's flood before the gate recognized it. The probe then waited for work on the candidate, and had no verdict when it was stopped after 33 minutes |

## Real processes

`tools/promise_check/holds.py` runs 3 servers and 18 agents, 12 of them behind a cut uplink. These runs had the first default guard, and a heavily loaded machine.

| Seed | Onset to the last hold | Reconnection to both pages | To the rollback | To the clear of the good model |
|---|---|---|---|---|
| 4902, before the second fix | 14.6 s | 1.2 s | none | 22 minutes |
| 4903 | 16.8 s | 2.2 s | 493 s | stopped after 10 minutes |

Seed 4903 probed the harmed site as one scope of 6 robots. `RobotHoldTest` reproduces the wait, but not the unrecognized flood of 3 robots, so that half of the fix is unconfirmed.
With the screening return, seed 4911 reached the end of the script without a violation: the last hold after 18.6 s, the rollback after 396 s and the clear after 19 minutes. Its floods have one event a second, so the present default misses 30 s for about one robot in 80.

`tools/promise_check/site_credential.py` had no violation on either release. Its controls, with a node's key, opened the controller's port, served both agents and reverted all four robots.

## Model

`specs/holds.pml` has orders, recalls, moves and restores. With three decisions it has 858,187 states and no violation, and each of its
8 removed rules gives a counterexample.
