# A repeated summary of any age made a robot count as monitored

**Found by** a model tester of the fixes, from the code.

**How it showed.** In a unit test, a robot that sent only a summary of a minute ago got a grant for a candidate.

**Cause.** An agent [keeps unacknowledged summaries](gateway-crash-costs-last-summaries.md) through an outage, and the gateway took each delivery as a sign that the control process reports.

**Fix.** A summary that is over 15 s old renews no lease and allows no grant.

**Test.** `GatewayFencingTest.refusesACandidateToARobotThatOnlyRepeatsAnExpiredSummary`.
