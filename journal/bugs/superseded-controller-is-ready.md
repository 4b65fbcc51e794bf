# A controller that a restore had halted passed `/readyz`

**Found by** a model tester of the operator's tools, from the code.

**Symptom.** Until `koru node rejoin`, a load balancer kept sending it rollbacks, which it refused with `no_majority`.

**Cause.** Readiness only needed a state from which to issue orders.

**Fix.** The node is not ready while another node reaches the leader of a later generation. Without that leader it issues orders, and is ready again.

**Test.** `ReverterTest.supersededControllerIsReadyForRevertsOnlyWhileItsSuccessorIsDown`.

**Cost.** A gateway on the same node shares the probe, so a load balancer sends it no new robots until the rejoin.
