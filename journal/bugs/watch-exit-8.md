# `watch` and `start --wait` exited with 8 while robots kept the model

**Found by** model testers of the api and decisions parts.

**How it showed.** After a pilot had promoted the model at one site, the rollback of the wider rollout gave exit code 8, "every robot has reverted".

**Cause.** Only `rollback --wait` checked whether the revert was complete.

**Fix.** Every wait that ends in a rollback exits with 10 unless the revert is complete.

**Test.** `CommandOutcomesIT.everyWaitReportsRobotsThatKeepTheModel`.
