# A probe did not revert a pinned robot without a grant

**Found by** seeds 50400250 and 50400322 of the whole-cluster simulation, among 500 new ones.

**Symptom.** A pinned robot that was not on its pinned model needed a grant to leave a probed model. If it held the probe's old model, it stayed on the probed one, or returned to it.

**Cause.** A pin takes the candidate's field of the directive, and moves the probed model to that of the prefetch. `ModelSlots.isDemoted` read the prefetch only if there was no candidate.

**Fix.** It also reads the prefetch of a pinned directive. `HoldTest.probeRevertsAPinnedRobotWithoutAGrant` fails without that, and both seeds pass.

## The other failures of those seeds

`./koru sim seeds --first 50400001 --count 500` ran once, on `a17cca93`, with 11,828 faults. Five seeds failed. These three are open.

| Seed | Failure |
|---|---|
| 50400381 | `ROBOT_STOPPED`, with three components. A robot moved to a cohort that had revoked its running model of one component. It had no model for that and another component until a grant. Whether it had a usable stored one was not examined |
| 50400483 | A token for one site rolled back the last cohort that a stage had drawn. That ended the rollout, and also reverted two cohorts of other sites that a swap had put on the candidate |
| 50400139 | The same message as the last one. Not examined |
