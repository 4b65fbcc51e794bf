# A rollback of over 2,700 selected cohorts needed a majority

**Found by** the project's own design notes.

**Symptom.** Without a majority, such a rollback, or one with a long selector, was refused.

**Cause.** An order has at most 12 KiB, so that it fits the messages of every agent.

**Fix.** A controller without a leader sends it as orders of 2,048 cohorts each. The last carries the request, if that has at most 2 KiB.

**Test.** `ReverterTest.rollbackOfThousandsOfCohortsNeedsNoMajority`.

**Cost.** The parts are saved as separate decisions. With a longer request they cover only the cohorts that the issuer knew, until the command is repeated.
