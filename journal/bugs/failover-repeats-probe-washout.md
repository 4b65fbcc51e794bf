# A failover made a probe decide a minute late

**Found by** the project's own measurements.

**Symptom.** With the leader killed during a probe, the cluster rolled back 60 s after the reference gate.

**Cause.** Only the leader noted when the robots had switched, so a new one began the washout again. That is 60 s, or hours in a probe of a leak. The cause was found in the code, and the live run was not repeated.

**Fix.** Every replica notes the time.

**Test.** `WatchEscapesTest.newLeaderDoesNotRepeatTheWashoutOfAProbe`.

**Not explained.** In [seven rollouts on 200 machines](../scaling.md), a look decided 0.5 to 3.7 s after the reference gate. That run could not be repeated on one machine.
