# A timeline ignored a backlog that ended with a recent report

**Found by** the project's own measurements, in one of the seeds.

**How it showed.** An agent restarted and loaded its model just before a 13 s outage of the cluster, which lost that status. The timeline had no model until the reconnection.

**Cause.** A prompt block with the model of the previous block is not added to the timeline. The age of its last report decided that, so the last 10 s of a backlog counted as prompt.

**Fix.** The age of the block's first report decides. Reports within 5 s after a change that have the previous model are still ignored as skew.

**Test.** `ModelTimelineTest.backlogThatEndsWithARecentReportDatesTheChange`, and `ExactTimelines` in the seeded runs.

**Cost.** Feature level 4. A block whose first report is over 2 s old rewrites its timeline.
