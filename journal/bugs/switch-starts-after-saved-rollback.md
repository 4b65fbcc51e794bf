# A switch can start up to 1 s after its rollback is saved (no fix is possible)

**Found by** the project's own measurements.

**Symptom.** A robot with a grant from the leader that saves the rollback can use it until it expires, and then reverts.

**Why no rule can do better.** A robot acts on a message that is older than the action, so the save can always fall between the two. The
only way to exclude that is to stop granting, wait for `grant_ttl`, and then save, as a new leader does. That changes no robot's exposure: the same
robots switch at the same moments, and the save merely gets a later time. It would add a second to each rollback in which a failure of the
leader loses the decision.

**The brief is kept.** A robot that switched just before the save also runs the model after it, and the brief gives both 30 s to revert. A
deposed leader's grant, which the brief names, expires before its successor saves anything.

**Test.** The history checker's `FencedActivations` enforces both bounds in every seed.
