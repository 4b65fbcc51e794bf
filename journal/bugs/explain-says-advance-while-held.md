# `explain` said "advance" while the gate waited for up to a day

**Found by** a model tester of the gate part.

**Symptom.** At night, a passed stage stayed without any reason.

**Cause.** The waits for a working fleet and for a freeze were no holds.

**Fix.** Both are holds. A freeze leaves the verdict at "advance", because it has its own option.

**Test.** `UntestedStageTest.namesTheWaitsForAnIdleFleetAndForAFreeze`.

**Cost.** `rollout advance` needs `--override` while most of the fleet is idle.
