# Reports of 11 to 12 s lacked the late flag

**Found by** a model's independent check of the promises, on saturated cores. It left no reproducer, so every wait on a report's way was examined. Two were missing from its age.

| Wait | Cause | Fix |
|---|---|---|
| Up to 3 s between a gateway and an ingest node | The node measured the time in transit, but only to close the connection beyond 3 s | It adds that time to a report batch's age. Its estimate of the clock offset now follows a drift of 1,000 ppm, which would otherwise accumulate in every age |
| In the control socket | The agent estimated the ages only after a pause of its event loop, and only for a backlog of 1.5 s | An identified client states each report's time on its own clock |

**Test.** `IngestNodeTest.countsAShortTimeInTransitTowardTheLateFlag`, `IdentifiedClientTest.singleReportThatWaitedForTheAgentKeepsItsAge`, and `test_reports_have_a_time_once_the_agent_accepts_it` of both clients.

**Cost.** One field in each report. A client without it keeps the estimate.
