# The count of lost reports is inexact (open)

**Found by** the project's own measurements.

| Case | Effect | Why it remains |
|---|---|---|
| An agent stores a report, and its confirmation does not reach the client | The report is also in a gap | Not tried. Each report would need a client's number, saved in the same write as the report |
| The robot loses power, or the client is killed while no agent runs | The unconfirmed reports are in no gap | No fix exists without an fsync for each report: a client that sent ten reports in its last second and one that sent none leave the same disk |

A robot that alternates over 64 metric names more than eight times a second exceeds the gateway's limit on summaries. The gate then gets
all of its events and a part of its measured values; the exports have everything.

No report counts twice, and no confirmed report is lost. In the first case the gate and the exports have the report.

**Test.** `clients/python/tests/test_known_issues.py` and `ReportCollectorTest.alternatingNamesLoseNoMeasuredValue`, both expected failures. The power loss has none.
