# A mistyped IPv6 site cache address made the settings unreadable

**Found by** a model tester of the api part.

**How it showed.** `[:1]:PORT` was saved, and `GET /v1/settings` then returned 500.

**Cause.** The request accepted any colons and digits, and the response parsed the saved host as a URL.

**Fix.** New hosts of site caches, nodes and enrollment gateways are parsed before they are saved. The settings and `cluster status` format saved hosts without parsing them, so a malformed one can be listed and removed.

**Test.** `ApiServerTest.namesTheCauseOfAnInvalidRequest`, `listsAndRemovesASavedSiteCacheWithAMalformedHost`.
