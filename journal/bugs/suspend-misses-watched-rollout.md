# `rollout suspend` did not find a watched rollout

**Found by** a model tester of the decisions part. It failed once a later rollout had all cohorts as canaries.

**Cause.** The gateway found the digest only through `DesiredState.rollout_id`.

**Fix.** It matches the rollout's model id against the models in every role of every state.

**Test.** `SuspendServiceTest`.
