# A spec with many freeze windows stalled every controller

**Found by** a model tester of the API part.

**Symptom.** A start with 5,000 windows at 310 sites was accepted, and every leader then stalled and was deposed.

**Cause.** `FreezeDriver` and every gate review evaluated each window for each site, and parsed its dates each time, on the Raft event loop.

**Fix.** `FreezeSchedule` evaluates a rollout's windows once per start or end of a window, and at least hourly. A new spec may have 2,000 windows; saved specs are not limited.

**Test.** `FreezeScheduleTest`, `FreezeDriverTest.startRefusesAnUnknownZoneAndTooManyWindows`.

**Cost.** A spec with more than 2,000 windows is refused.
