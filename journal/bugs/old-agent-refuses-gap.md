# Agents of earlier releases refused the gaps of new clients

**Found by** a model tester of the fixes.

**Symptom.** With a client that was upgraded before its agent, over 20 reports from a restart of the agent were in no gap.

**Cause.** The [identifier of a gap](gap-counts-twice.md) was two new fields of the request, and released agents refuse unknown fields.

**Fix.** The identifier is a request of its own, `gap_id`. An earlier agent refuses only that, and counts the gap as it always did. Both
follow `attach`, so that the client does not take that refusal for a refused attachment.

**Test.** `test_gap_keeps_its_offset_until_it_is_confirmed` of both clients, and `AgentDaemonTest`.
