# After an outage, a timeline kept a model that the robot had left

**Found by** a model tester of the record part.

**How it showed.** After a restart of all nodes, timelines showed the candidate for up to 64 s after robots had left it. Incidents posted for that time rolled a good model back.

**Cause.** A late report corrected the timeline only if a later change was already recorded. A status was skipped if its frame seemed older than the last one, which happens when the log clock has stood still.

**Fix.** A timeline stores the first and last evidence of each run of a model. Every accepted status and every delayed block is inserted by its time, in any order (`ModelRuns`). Using the last contact as evidence was rejected, because an outage shifts it. Runs that a wrong wall clock has put in the future are moved to the next status. By itself, that rule destroyed whole timelines in seeds whose wall clock stepped back, so `TimelineClock` ignores such a step for an hour.

**Test.** `ModelTimelineTest`, including random orders of the lanes, and `ExactTimelines` in the seeded runs.

**Cost.** Feature level 3. About two more bytes per change, and a delayed block rewrites its timeline.
