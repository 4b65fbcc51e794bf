# Reports that waited between a gateway and a partition were not late

**Found by** the project's own measurements: seed 300176 at `d3df412f`.

**How it showed.** A gateway was cut off from a partition's leader for 20 s. Reports and a status from the start of that time were dated at its end. The reports were not flagged as late, and the timeline had the wrong model for 8 s.

**Cause.** A batch states its age when it is sent. The gateway closed the connection after 2 s, but TCP delivered the batches once the network healed, before their repetitions.

**Fix.** Each request carries the client's monotonic clock. The partition closes a connection on which a batch took 3 s longer than the fastest request, as it does after a pause. A TCP reset on closing would not cover a proxy or a paused gateway.

**Test.** `IngestNodeTest.flagsReportsThatWaitedInTheNetwork`.

**Cost.** One optional field, which is not logged. Both nodes must be upgraded. A connection is replaced once per 3 s of drift between their clocks.
