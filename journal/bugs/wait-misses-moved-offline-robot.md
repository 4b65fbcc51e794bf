# `rollback --wait` exited with 0 while a moved, offline robot had the model

**Found by** a model tester of the leads part.

**Symptom.** An offline robot with a pilot's model was moved to another partition. The rollback there took it for one that had never connected.

**Cause.** The former partition was consulted only if the former cohort was rolled back too.

**Fix.** `StatuslessRobots` finds the moved robots without a status, and `RevertCheck` judges them by their latest row in any partition. `robot list` still shows such a robot as never connected until it reconnects.

**Test.** `RevertConfirmationTest.offlineRobotThatBroughtTheModelFromAnotherPartitionIsAwaited`.

**Cost.** One more query per progress read, for cohorts into which robots were moved.
