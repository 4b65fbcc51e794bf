# The chart showed a step as a ramp, with a late onset

**Found by** a model tester of the dashboard.

**How it showed.** At 6 takeovers per robot-hour, a step to x25 was drawn as a ramp over 8 minutes, with the onset 77 s late.

**Cause.** The chart had counted events. The debounce drops most of a large rise, and then fewer as it adapts. The onset was the most likely step of that ramp, among candidates 10% of the events apart.

**Fix.** `RawEventLog` keeps the reported events, and the chart plots them against the baseline times the median ratio of reported to counted events on other models. The onset search refines its best candidate, and goes back through earlier rises of at least x3. It stays on counted events, so that one robot's burst does not move it.

**Test.** `IncidentTimelineTest` and `chart.test.js`.

**Cost.** Each gate keeps a second ring per incident metric, which grows to between 512 KiB and 8 MiB. A chart begins no earlier than that ring. `canary_ratio` and `control_ratio` of a series are now of reported events.
