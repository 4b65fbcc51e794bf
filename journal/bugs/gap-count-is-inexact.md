# The count of lost reports is inexact (open)

**Found by** the project's own measurements.

| Case | Effect | Why it remains |
|---|---|---|
| An agent stores a report, and its confirmation does not reach the client | The report is also in a gap | Not tried. Each report would need a client's number, saved in the same write as the report |
| The robot loses power, or the client is killed while no agent runs | The unconfirmed reports are in no gap | No fix exists without an fsync for each report: a client that sent ten reports in its last second and one that sent none leave the same disk |

No report counts twice, and no confirmed report is lost. In the first case the gate and the exports have the report.

**Test.** `clients/python/tests/test_known_issues.py`, an expected failure. The power loss has none.
