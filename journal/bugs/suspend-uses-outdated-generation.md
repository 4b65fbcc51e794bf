# `rollout suspend` trusted a gateway whose view preceded a restore

**Found by** a model reviewer, from the code.

**Symptom.** The order had the id and the rollout of the earlier generation. The other gateways ignore that id if it is settled, and the name can belong to another rollout by now. The command still succeeded.

**Cause.** It used the first response that had the rollout's name.

**Fix.** It uses the newest generation among the responses of the next 250 ms. If a gateway acknowledges the order with a still later generation, it sends another order for that one.

**Test.** `SuspendServiceTest.commandSuspendsTheRolloutOfTheNewestGeneration`.

**Cost.** An emergency stop starts up to 250 ms later if a gateway does not answer.
