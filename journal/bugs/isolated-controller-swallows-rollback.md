# An isolated controller answered `reverting`, and no robot reverted

**Found by** model testers of the record and decisions parts.

**How it showed.** With one node cut off from its peers and from the robots, `rollout rollback` exited with "no further command is needed". The healthy majority never got the request.

**Cause.** Any gateway's fsync counted as delivery, also that of the isolated node's own gateway. The client took that answer as final and cancelled its other attempts.

**Fix.** The client finishes its round after `reverting`, and prefers a saved result. The controller answers `reverting` only once a gateway with connected robots, or every gateway, has stored the order. Otherwise it answers `outcome_unknown`, which clients retry. Requiring an *affected* robot was rejected: a rollback of cohorts that are offline would then never be `reverting`. So a client that asks only an isolated node with unaffected robots can still get `reverting`, and the order waits for the network to heal.

**Test.** `ClientFailoverTest.revertingResponseDoesNotKeepARevertFromTheOtherControllers`, `ReverterTest.outcomeIsUnknownWhileOnlyAGatewayWithoutRobotsHasStoredTheOrder`.

**Cost.** In a real outage, the command prints `reverting` up to 4 s later if another endpoint is silent. The order itself is not delayed. Without any connected robot, the answer is `outcome_unknown`, with the same exit code.
