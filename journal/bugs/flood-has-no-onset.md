# A flood lost its onset

**Found by** the project's own measurements.

**How it showed.** Ten minutes after a step to x300 in a shadow rollout, the chart had the step, but the row had no onset.

**Cause.** The onset was searched in counted events, and the debounce drops nearly all of a flood.

**Fix.** If the counted events have no rise, the search runs on the reported ones, and accepts a rise of at least x3. Such a row has no `rate_ratio_since_onset`, which is of counted events. No decision depends on it.

**Test.** `IncidentTimelineTest.keepsTheOnsetOfAFloodThatTheDebounceDrops`.

**Limit.** Once the flood has pushed its own start out of the raw log, there is no onset.
