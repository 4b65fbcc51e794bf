# A posted collision that cut a canary's power counted for the old model

**Found by** a model tester of the fixes.

**How it showed.** A canary lost its power 0.85 s after its last report, and booted again. The collision of that moment, posted later, was stored under the old model and rolled nothing back.

**Cause.** The [fix for stopped agents](timeline-keeps-candidate-without-agent.md) ended the candidate with the second of its last evidence. The end of the agent is up to a frame later.

**Fix.** For an incident, that candidate lasts 5 s longer, unless there is evidence of another model.

**Test.** `ModelTimelineTest.incidentJustAfterTheLastEvidenceOfAKilledAgentHasTheCandidate`.

**Cost.** An incident of the old model within 5 s of a killed agent's last frame counts for the candidate.
