# A deposed leader's order answered a request for another rollout or model

**Found by** a model tester of the operator's tools, from the code.

**Symptom.** A leader was cut off with an uncommitted start or registration, and the majority gave that name to another rollout or other bytes. A rollback or recall that reached the deposed leader first then counted as saved, and left the real one alone.

**Cause.** Without a leader, a controller resolves names in the end of its log. The new leader saved the order by digest, under the request's idempotency key.

**Fix.** The leader drops the key if it lacks the order's rollout, or if the recalled name is not that of the order's model. The repeated request is then saved too.

**Test.** `OrderControlTest.orderForAnUncommittedRolloutDoesNotAnswerItsRequest` and `orderForAnUncommittedModelDoesNotAnswerItsRequest`. It was not shown on separate processes.

**Cost.** Such a request has two audit records, and the uncommitted model stays revoked.
