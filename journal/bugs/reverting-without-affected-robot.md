# `reverting` although no affected robot could get the order

**Found by** a model reviewer, from the code.

**Symptom.** A node that was cut off together with some control robots answered "no further command is needed", and the canaries on the other side kept the model.

**Cause.** Any connected robot counted as evidence of delivery. It remained from [isolated-controller-swallows-rollback](isolated-controller-swallows-rollback.md).

**Fix.** A gateway's receipt says whether the order affects cohorts none of whose robots is connected to it. Such a receipt counts only once every gateway has sent one. A node cannot tell robots that are offline from robots on the other side of a cut, so one affected robot is the evidence, and `--wait` confirms the others.

**Test.** `GatewayOrderTest.receiptTellsWhetherAnAffectedRobotIsConnected`, `ReverterTest.outcomeIsUnknownWhileTheGatewayHasNoAffectedRobot`.

**Cost.** While a gateway is down and every affected robot is offline, the answer is `outcome_unknown`, with the same exit code. The order is delivered as before. Gateways of earlier releases do not send the flag.
