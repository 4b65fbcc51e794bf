# A timeline kept a model that the robot's last status had left

**Found by** the project's own measurements: seed 300919 at `d3df412f`.

**How it showed.** A partition's leader paused for 2 s. The timeline then had the previous model until the robot's next status, which can be hours later.

**Cause.** The status from before the switch waited in the paused node's socket, which its age omits. The next one was dated correctly, and so before it.

**Fix.** From feature level 5, a status is not dated before an earlier one of the same boot. The first form let a repeated status lower that bound, which seed 303498 showed.

**Tests.** `ModelTimelineTest.statusNeverPrecedesAnEarlierOne*`.

**Cost.** About 20 bytes per robot in a snapshot.
