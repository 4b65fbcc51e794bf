# One successful `preload` stayed a safe point

**Found by** a model reviewer, from the code.

**Symptom.** After a refused grant or an outage, `activate` could start minutes later, in the middle of a task.

**Cause.** A safe point had no age. An attached control process is not affected, since it switches only at one.

**Fix.** A grant that was requested over 3.5 s after the safe point repeats `preload` instead. A refusal for the site's rate limit repeats
it beforehand, since unused grants would starve the site. Repeating it on a timer was rejected: an offline robot would load the model
without end.

**Test.** `HookProtocolTest.grantLongAfterTheSafePointStartsNoSwitch`, `HookSwitchTest.expiredSafePointRepeatsThePreload`.

**Cost.** `preload` runs every few seconds while a robot waits for the rate limit. A repetition compares only the fingerprint of the model.
