# A second rollback in a row stopped robots with agents of 0.1.0

**Found by** a model tester of the leads part.

**Symptom.** After rollbacks of v3 and then v2, the control process got `safe_stop`. It ran v1 after a download and a grant.

**Cause.** That agent has one `previous` slot. The first rollback empties it, and only a granted switch fills it again
(`FencingState.updateSlots` and `acceptKnownGood` at 1197fe1). At the second rollback the robot has no model that it may enter.

| Option | Result |
|---|---|
| Send the next fallback as `prefetch` | The file reaches no slot, so the robot still stops |
| Refill the slot after the first rollback | That takes a real switch to v1 and back |
| Withhold the revocation until the robot has switched with a grant | Without a majority, the robot keeps the harmful model for good |

**Fix.** The first and third options together, with a timeout. The desired state says when a rollback has led to the known-good model. The
gateway then has such an agent prefetch the next fallback, and at the next rollback names that fallback 8 s before it revokes the model. The robot's
early stamp confirms nothing, because a confirmation also needs another running model. A further revocation ends the delay, and a canary gets none.

**Test.** `FirstReleaseRevertsTest`, and `tools/promise_check/first_release_rollbacks.py` with the real agent.

**Cost.** In a second rollback, such a robot keeps the model until its next safe point and grant, for at most 8 s more. It still stops if it
gets no grant or safe point in that time, is a canary, or was offline during the rollback: that agent has no other way into a model.
