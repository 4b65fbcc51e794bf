# An offline robot that was moved back to a partition was shown with an old model

**Found by** a model tester of the fixes to reports and commands.

**How it showed.** A robot left a partition on `v1`, reported `v2` elsewhere, went offline and was moved back. `robot list`, `robot summary` and the head of `robot timeline` showed `v1`.

**Cause.** The partition still had the status from the earlier stay, and other partitions were read only for a robot without one.

**Fix.** They are also read for an offline robot whose status has not confirmed its last move between partitions.

**Test.** `ReturnedOfflineRobotTest.robotThatReturnsToAPartitionHasTheModelThatItLastReported`.

**Cost.** While a partition is silent, `robot summary` can still count the old model, because it then prefers the last counts to a failure.
