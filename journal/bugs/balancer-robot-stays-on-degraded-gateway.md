# A robot behind a load balancer stayed on gateways that were cut off

**Found by** a model reviewer, from the code.

**Symptom.** With its one or two connections on degraded gateways, the robot got no rollback, although the balancer led to a healthy one.

**Cause.** The agent dialed no address that it was connected to. Its one exception needed a single address and no standby, so discovered node addresses disabled it.

**Fix.** While its gateway is degraded and all configured addresses are connected, the agent dials those again in each pass.

**Test.** `LoadBalancerTest` in `koru-agent`.

**Cost.** During a loss of the majority, robots with one or two configured addresses make up to two more handshakes every 10 to 20 s.
