# A restarted replica never counts again

- **Found by** the seeded simulation, in a run with three regions: a replica awaited one follower for over 60 s, although all nodes were up.
- **Cause.** A replica whose poll ends before the leader has seen it recovering must catch up with the most advanced log of that poll. It keeps polling meanwhile, because a peer can lose
  unsynced entries, and each poll replaced that target. Under constant writes, a peer whose answers arrive before the leader's entries keeps the target ahead for good.
  The replica still acknowledged entries, but reported `RECOVERING`, so its node was not ready.
- **Fix.** A later poll can only lower the target. Any one poll is sufficient for safety.
- **Test.** `RestartPollTest`, which failed without the fix. That this caused the simulation's failure is inferred from its log: the seed did not fail again in a rebuilt checkout.
