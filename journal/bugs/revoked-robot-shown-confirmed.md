# The dashboard confirmed a rollback that a revoked robot had not

**Found by** a model tester of the dashboard.

**How it showed.** After a frozen canary was revoked, the page said "Every robot has confirmed the rollback" while that robot ran the model.

**Cause.** The page summed the progress counts itself, and omitted `revoked_count`. It also combined the newest status with progress that it had requested earlier, so progress from before a rollback confirmed it.

**Fix.** `RolloutProgress.revertConfirmed` is the one definition, and revoked robots have a warning. Progress is shown with the status from before its request.

**Test.** `dashboard-freshness.test.js`, for both causes. `named-metric.test.js` sees a real confirmation.

**Cost.** The progress has one more field, and is no longer prefetched, so it appears one round trip later.
