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

The target is at most 0.1% of the robots in a week. It is **missed** unless a critical metric is rare and its events are isolated.

`GuardWindow` with the default of 2 in 600 s read one week of the simulator's fleet model: 5,000 robots, a good model, one seed.
The table has the held robots, of which the target allows 5.

| Events per robot-hour | 0.00001 | 0.0001 | 0.001 | 0.005 |
|---|---|---|---|---|
| Shifts, shocks and unequal rates | 0 | 0 | 0 | 6 |
| And bursts: a fifth of the incidents repeat about 4 times, 1 to 10 s apart | 0 | 6 | 69 | 363 |
| The same, if only a gap of 30 s separated incidents | 0 | 0 | 0 | 10 |
| And faulty robots and blocked aisles, which add 45,000 events of the metric | 2,675 | 2,699 | 2,743 | 2,843 |

A guard counts a burst again after three further reports and 10 s, which holds a flood within 30 s but also catches long bursts.
A rule on the burst's rate, such as 8 reports in 15 s, should separate them; it has not been tried. No guard of 2 in 600 s suits the
last row. The model's good releases never crash, so the `crash` guard is not measured.

## Defects that the checks found

| Check | Defect |
|---|---|
| Seeds with holds, 8 of the first 12 | The controller dropped a hold of a probe's old model as unassigned, so nobody could release it |
| `holds.py`, seed 4902 | In cohorts of 3 robots, the guards ended a return's flood before the gate recognized it. The probe then waited for work on the candidate, and had no verdict when it was stopped after 33 minutes |

## Real processes

`tools/promise_check/holds.py` runs 3 servers and 18 agents, 12 of them behind a cut uplink, on a heavily loaded machine.

| Seed | Onset to the last hold | Reconnection to both pages | To the rollback | To the clear of the good model |
|---|---|---|---|---|
| 4902, before the second fix | 14.6 s | 1.2 s | none | 22 minutes |
| 4903 | 16.8 s | 2.2 s | 493 s | stopped after 10 minutes |

Seed 4903 probed the harmed site as one scope of 6 robots. `RobotHoldTest` reproduces the wait, but not the unrecognized flood of 3 robots, so that half of the fix is unconfirmed.
No run has reached the end of the script.

## Model

`specs/holds.pml` has orders, recalls, moves and restores. With three decisions it has 858,187 states and no violation, and each of its
8 removed rules gives a counterexample.
