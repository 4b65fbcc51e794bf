# A timeline named no decision for an order that was saved from a robot's copy

**Found by** a model tester of the fixes to decisions.

**Symptom.** The robot's revert had no rollout, decision or actor.

**Cause.** Only the order's command had the time of its issue. Robots keep no command, so the decision seemed to follow the revert.

**Fix.** The signed order has the time.

**Test.** `OrderControlTest.robotsCopyDatesTheDecision`.

**Cost.** A new field of the order, at feature level 4.
