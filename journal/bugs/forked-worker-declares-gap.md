# A forked worker that closed the C client declared its parent's reports as a gap

**Found by** a model tester of the clients part, from the code.

**Symptom.** The totals counted reports as lost that the agent then stored.

**Cause.** The worker had a copy of the parent's unconfirmed count.

**Fix.** Only the process that last connected declares a gap.

**Test.** `test_forked_worker_declares_no_gap`.
