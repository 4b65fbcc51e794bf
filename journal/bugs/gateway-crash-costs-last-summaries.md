# A gateway's crash cost the statistical tests its last summaries

**Found by** a model reviewer, from the code.

**How it showed.** A report was stored, its summary was lost with the gateway, and the robot needed over 15 s to reconnect. Its events reached no statistical test.

**Cause.** The agent let the summary expire, and a partition scores a timely raw report only for a critical event.

**Fix.** The first 16 summaries that a connection left unacknowledged do not expire. A partition covers [the other losses](lost-summary-hides-timely-report.md).

**Test.** `FrameSenderTest.reconnectionRepeatsExpiredSummariesThatAGatewayLeftUnacknowledged`.

**Cost.** Up to 16 more summaries per robot after an outage.
