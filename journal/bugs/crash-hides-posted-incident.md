# A posted collision just before a crash counted for the old model

**Found by** a model tester of the clients part.

**How it showed.** A canary collided, and its model failed 0.1 s later. A server posted the collision with its exact time. In 11 of 12 cases it was stored under the old model, and rolled nothing back.

**Cause.** A timeline rounds each change down to its second, which is where the event that ends a run lies.

**Fix.** In the second of a change, an incident has the candidate instead of the known-good model, and a model instead of none. The leader decides that when it answers
the controller's query, so the log's rules are unchanged.

**Rejected.** Rounding every change up, or storing milliseconds. A change is dated by the next frame, so either would hide more of a candidate's first events.

**Test.** `ModelTimelineTest.incidentInTheSecondOfAChangeHasTheCandidate` and the two tests after it.

**Cost.** An incident of the old model in the rest of the second of a revert counts for the candidate, as one in the second before an activation already did.
