# A lost partition made the other canaries look bad

**Found by** a model reviewer, from the code.

**Symptom.** While a partition published nothing, the rate rule rolled back a good model at pilot sites in another partition.

**Cause.** A controller extrapolates working time between updates, without a limit. The lost cohorts seemed to work without incidents, which lowered the level of the controls.

**Fix.** The extrapolation ends 5 s after an update. The rest of the time arrives with its events.

**Test.** `LostPartitionTest`.

**Cost.** None.
