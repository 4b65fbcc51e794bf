# A second rollback from one dialog was refused

**Found by** a model tester of the dashboard.

**How it showed.** Without a majority, the rollback of the whole rollout after that of one site failed with "idempotency key was already used".

**Cause.** A dialog had one key, although its scope and reason can change between attempts.

**Fix.** Each distinct request of a dialog has its own key, which its repeats keep.

**Test.** `dashboard-outages.test.js`.
