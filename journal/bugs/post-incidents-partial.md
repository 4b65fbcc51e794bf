# `report post-incidents` said that nothing changed after counting 1,000 incidents

**Found by** model testers of the api and reports parts.

**How it showed.** An unknown robot after row 1,000 gave exit code 2 and `refused: true`.

**Cause.** The command posts batches, and a later batch's refusal became its result. `model register --label` had the same mistake.

**Fix.** The command has the server check every later batch, with `POST /v1/incidents/preview`, before it posts the first. So an invalid row refuses the whole file. If a step fails after an earlier one has taken effect, as in an outage, the exit code is 7, and the message names the effect.

**Test.** `CommandOutcomesIT.invalidRowOfALaterBatchOfIncidentsRefusesTheWholeFile`, and `PostIncidentsCommandTest` for outages.

**Cost.** One more request per 1,000 rows after the first 1,000.
