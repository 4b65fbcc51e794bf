# After a loss of the majority, a robot could wait 10 minutes for a new standby

**Found by** a model tester of the fixes, from the code.

**Symptom.** A robot with one or two configured addresses did not replace a closed connection, so a frozen gateway would have delayed its revert by seconds.

**Cause.** The [search behind load balancers](balancer-robot-stays-on-degraded-gateway.md) repeats connected addresses. The agent took those
attempts as a sign that every address leads to one gateway.

**Fix.** Attempts during a search are no such sign.

**Test.** `LoadBalancerTest.robotReplacesItsStandbyAfterASearchThatRepeatedItsAddresses`.
