# A wrong wall clock gave a moved robot's events to its former cohort

**Found by** the project's own measurements: seed 301050 at `d3df412f`, in which the gate missed two critical events.

**How it showed.** The wall clock of a partition's leader stepped back. New events of a robot that had been moved earlier then counted as late events of its former cohort, which a split had taken from the partition. If the clock was ahead during the move instead, the statistical tests ignored the robot until real time reached that date.

**Cause.** The time of a move and that of an event were compared only on the wall clock.

**Fix.** From feature level 5, a move also has its time on the log clock, and an event belongs to the former cohort only if both clocks say so. The log clock alone would not do: it stands still in an outage, so it dates an event from before the outage too early.

**Test.** `MovedRobotTest.wrongWallClockDoesNotGiveNewEventsToTheFormerCohort` in `koru-ingest`.

**Cost.** One optional field per move. Moves from before level 5 keep the wall clock.
