# A timeline ignored reports that had waited at the gateway

**Found by** the project's own measurements: seeds 300219 and 300777 at `d3df412f`.

**How it showed.** A gateway was cut off for 35 s, and a status expired there. The timeline ended that model 10 s too early.

**Cause.** A prompt block with the model of the previous one is not added. [Its age](timeline-ignores-recent-backlog.md) omitted the wait at the gateway, so the last 10 s of the queue counted as prompt.

**Fix.** From feature level 5, the wait counts.

**Test.** `ModelTimelineTest.reportsThatWaitedAtTheGatewayDateTheEndOfTheirModel`.

**Cost.** A block that waited for 2 to 10 s rewrites its timeline, as a late one already did. The CPU time of that was not measured.
