# The log clock jumped forward at an election, and misdated a timeline

**Found by** the project's own measurements: seed 401875 at `8cbf5586`.

**How it showed.** An agent was killed while it ran a candidate. Its timeline ended the candidate 24 s too early, so an incident of that time would have counted for the old model.

**Cause.** A leader that has restarted continues the log clock from its last entry, which is behind the extrapolation of a replica that has run meanwhile. That replica kept its lead, less 2% of the
elapsed time, and added it to the clock when it was elected. The timeline took the resulting drop of the wall clock's offset for the correction of a wrong wall clock, and dated the agent's last contact earlier by as much.

**Fix.** A follower discards its extrapolation at the first entry of each new leader. No log rule changes.

**Test.** `IngestNodeTest.continuesTheLogClockOfALeaderThatHasRestarted`.

**Cost.** If a leader fails right after its election, the clock loses the time that its successor took to apply that leader's entries.
