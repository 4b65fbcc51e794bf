# An empty selector list matches every cohort

**Found by** the project's own trials.

**Symptom.** A script that finds no sites and sends `sites: []` selects all of them.

**Why no fix is possible.** Every release documents that meaning, and its CLI and Java client send `[]` for each list that the user left out. The two requests are the same bytes and need opposite answers. A refusal was built and reverted, because it broke every `rollout plan`, `rollout start` and `model baseline` of the released CLI ([model-decisions](../model-decisions.md#empty-selector-lists)). A rollout that is wider than intended still has its stages and its gate.
