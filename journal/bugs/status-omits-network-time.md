# A status that waited in the network misdated a timeline

**Found by** the project's own measurements: seeds 300392 and 300824 at `d3df412f`.

**How it showed.** A robot's frames stalled for 15 s. Its status on the earlier model was dated at their arrival, after reports on the later one, so the timeline had a return to the earlier model that never happened.

**Cause.** The gateway added the time in transit to summaries and reports, but not to the status.

**Fix.** The gateway passes on the time in transit beyond 1 s, and a partition subtracts it from feature level 5.

**Tests.** `FrameDecoderTest`, `ModelTimelineTest.statusThatWaitedInTheNetworkIsDatedByItsSending`.

**Cost.** One field, which is absent at usual latencies.
