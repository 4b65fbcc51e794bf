# A second rollback in a row stops robots with agents of 0.1.0 (open)

**Found by** a model tester of the leads part.

**Symptom.** After rollbacks of v3 and then v2, the control process got `safe_stop`. It ran v1 after a download and a grant.

**Cause.** That agent has one `previous` slot. The first rollback empties it, and only a granted switch fills it again
(`FencingState.updateSlots` and `acceptKnownGood` at 1197fe1). At the second rollback the robot has no model that it may enter.

**No fix on the servers.** These options were examined in that source, and not built:

| Option | Why it fails |
|---|---|
| Send the next fallback as `prefetch` | The file reaches no slot, so the robot still stops |
| Refill the slot after the first rollback | That takes a real switch to v1 and back |
| Withhold the revocation until the robot has switched with a grant | The robot keeps the harmful model for a download, or without a majority for good, and confirms a stamp whose revocation it lacks |

Later agents store two fallbacks. `docs/reverts.md` states the limit.

**Test.** `tools/promise_check/known_issues.py`, an expected failure.
