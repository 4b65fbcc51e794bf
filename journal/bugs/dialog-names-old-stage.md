# A dialog named a stage that the rollout had left

**Found by** a model tester of the dashboard.

**How it showed.** A dialog titled "stage 1" rolled back a model that had been promoted meanwhile.

**Cause.** The title was set once, but a pause or a rollback applies to the stage that it finds.

**Fix.** Their titles follow each status, and name the state of a finished rollout. The text says that a rollback also applies after an advance; it takes no revision, so that it is never refused for one.

**Test.** `dashboard-freshness.test.js`.
