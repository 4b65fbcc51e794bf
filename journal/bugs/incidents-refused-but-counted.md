# A refused post of incidents was counted

**Found by** a model tester of the api part.

**How it showed.** While a partition had no majority for over 8 s, `POST /v1/incidents` returned 503 with `refused: true`, and the incidents counted later.

**Cause.** Every timeout of a partition was a refusal, also after a write had been sent. So was the rejection by one of several partitions.

**Fix.** Any failure after a posting was sent is `outcome_unknown`. Failures of the query before it remain refusals.

**Test.** `ReportServiceTest.failureAfterAPostingWasSentIsNoRefusal`.

**Cost.** None.
