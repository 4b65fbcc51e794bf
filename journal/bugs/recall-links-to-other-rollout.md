# The notification of a baseline's recall linked to an unrelated rollout

**Found by** a model tester of the clients part.

**How it showed.** The link ended with `/#`, which opens the newest rollout and its rollback button.

**Cause.** The link named the decision's rollout, and this decision has none.

**Fix.** It links to the fleet page, which shows the running models.

**Test.** `WebhookDispatcherTest.linksToTheRolloutOrElseTheFleet`.
