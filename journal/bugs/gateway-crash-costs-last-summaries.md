# A gateway's crash cost the statistical tests its last summaries

**Found by** a model reviewer, from the code.

**How it showed.** A report was stored, its summary was lost with the gateway, and the robot needed over 15 s to reconnect. Its events reached no statistical test.

**Cause.** The agent let the summary expire, and a partition scores a timely raw report only for a critical event.

**Fix.** The first 16 summaries that a connection left unacknowledged do not expire. **Still open:** the summary is also lost if the agent restarts meanwhile, or if the partition fails for over 15 s right after it has stored the report. That costs a robot about one summary period, whatever its model. Scoring every timely report on arrival would displace its summary, which alone has the measured values. That was not built.

**Test.** `FrameSenderTest.reconnectionRepeatsExpiredSummariesThatAGatewayLeftUnacknowledged`. `BacklogScorerTest.scoresTimelyReportWhoseSummaryNeverArrives` is expected to fail.

**Cost.** Up to 16 more summaries per robot after an outage.
