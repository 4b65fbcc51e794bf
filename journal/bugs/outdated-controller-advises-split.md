# An outdated controller blamed a restore for a split that it had missed

**Found by** a model developer, in the log of seed 401572 at `8cbf5586`.

**How it showed.** In a healthy cluster that was never restored, `cluster status` on a removed or cut-off controller said that the partitions accept no reports, and advised a split.

**Cause.** It compared the partitions with its own state, whether or not that was current.

**Fix.** Only a controller that has a leader gives these two warnings.

**Test.** `OutdatedControllerStatusTest`.
