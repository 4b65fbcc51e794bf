# The seeded simulation had no restores, and its probe count depended on timings

**Found by** the project's own test runs: `SeedRunTest` once had 10 probes where it needs 11.

**Cause.** Whether a seed ran a watch was a random draw, which every earlier timing changed. No seed restored a backup.

**Fix.** Every fifth seed runs a watch, so seeds 1 to 100 always have 20; each of them started a probe. Every third seed also runs `RestoreRun`, which found [restore-halts-gateway](restore-halts-gateway.md).

**Which seeds find which bugs.** `StaleRevertRun` on seeds 1 to 100, with one earlier rule put back at a time. None fails on the present rules. A change of timings changes the numbers.

| Earlier rule | Failing seeds |
|---|---|
| The leader saves the cohorts that a stale issuer resolved (`order-request-scope.patch`) | 8, 9, 12, 41, 57, 84, 88, 95 |
| A recall that only a robot kept counts as confirmed (`order-recall-confirmation.patch`) | 15, 22 |
| A moved robot ignores its former cohort's rollback (`agent-former-revocation.patch`) | 23, 35, 36, 61, 63, 96 |
| A robot in a cohort without a model cannot use its former cohort's fallback | 2, 6, 16, 20, 23, 24, 26, 27, 35, 36, 43, 53, 61, 63, 74, 78, 96 |

At `d3df412f`, the three patches failed 5, 4 and 6 of those seeds. `agent-unlisted-slot.patch` failed none, so only `CohortHistoryTest` covers that rule.
The timeline rule of feature level 2 failed one of the seeds 1 to 40 of `SeedRun`.

**Tests.** `SeedRunTest`, with the same limits. The mutation check requires `StaleRevertRunTest` to fail with each of the three patches.
