# A flood of takeovers counted as fewer than usual

**Found by** a model tester of the gate part.

**Symptom.** After a promotion at three sites, 7,366 takeovers counted as 16, and the first probe came after 21 minutes.

**Cause.** Each event restarts its robot's debounce, so a flood leaves one counted event per robot and one recount a minute. Only the cohort's detector got recounts, and a probe took one for one event, which is the usual rate at 60 an hour.

**Fix.** A partition keeps a leaky bucket of dropped events per robot, and publishes how many robots flood. `FloodRule` counts those robots per scope, and probes or rolls back. A probe weighs a recount by the events that the debounce has room for in its minute.

**Test.** `FloodRuleTest`. `cutsMoreHarmNoLater` sweeps x2 to x36,000 over scopes, phases and usual rates, at one and three sites. Events are random, so it allows a larger ratio twice the delay of a smaller one, or 30 s.

**Cost.** Each published row scans its cohort's robots once more. The buckets are not in snapshots and change no count, so they need no feature level.

**Rejected.** A debounce that does not restart would change the replicated counts and all baselines, and 12 robots would still need over 30 s for an alarm. The published number of affected robots cannot tell one flooding robot from twelve: at 60 events an hour, all are always affected.
