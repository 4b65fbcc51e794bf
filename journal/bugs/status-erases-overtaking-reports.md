# A delayed status erased the reports that had overtaken it

**Found by** the project's own measurements, in seed 300080 at `d3df412f`. A model reviewer found the opposite order in the code.

**How it showed.** An agent restarted while its gateway was cut off. The timeline had no model for 17 s, although the robot reported on one throughout.

**Cause.** A run keeps only its first and last evidence. The status without a model split the run, and the next status that had not expired then dated the return. [The earlier fix](delayed-status-interrupts-timeline.md) covered only the first second of a run. In the opposite order, a status that was dated just after the start of a block cut off the rest of that block.

**Fix.** From feature level 5, a timeline keeps its four latest periods of consecutive reports, and adds them again after a status or an older block. The first form omitted the block, which seeds 302434 and 302843 showed. A block resumes after another model that is dated in its first 5 s.

**Rejected.** Letting the split model always resume at once would shorten a real stop to one second.

**Tests.** `ModelTimelineTest`: `reportsThatOvertookAStatusDateTheReturnOfTheirModel`, `reportsThatOvertookThoseOfAnotherModelDateTheReturnOfTheirOwn`, `keepsAStopBetweenReportsThatOvertookItsStatus` and `statusFromJustBeforeASwitchDoesNotEndLaterReports`.

**Cost.** Up to 100 bytes per robot, until its next status.
