# An open page kept the decisions that a restore had erased

**Found by** a model that fixed the other dashboard bugs, from the tester's list of untested cases.

**How it showed.** After a restore, an open rollout page listed erased decisions, and missed new ones with the same sequence numbers.

**Cause.** The page asks only for decisions after its last one, and a restore reuses sequence numbers.

**Fix.** The page reads everything again when the cluster's generation rises.

**Test.** `dashboard-outages.test.js`.
