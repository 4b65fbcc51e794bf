# The 65th revert order evicted the effective one

**Found by** a model reviewer, from the code.

**Symptom.** The robot returned to a suspended candidate through a gateway that lacked its order.

**Cause.** The agent kept the newest 64 orders.

**Fix.** It keeps one order for each activation that an order forbids, and evicts the oldest others.

**Test.** `RevertOrderTest.laterOrdersDoNotEvictTheEffectiveOne`.
