# `webhook list` showed a pending rollback as delivered

**Found by** a model tester of the api part.

**How it showed.** `delivered_sequence` was 3 while the receiver kept refusing decision 2.

**Cause.** It was the maximum of the cursors of the two queues.

**Fix.** It ends before the first pending decision of either queue.

**Test.** `WebhookServiceTest.deliveredSequenceEndsBeforeThePendingDecisionOfEitherQueue`.
