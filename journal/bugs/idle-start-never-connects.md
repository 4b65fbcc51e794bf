# A control process that started idle never connected

**Found by** a model tester of the clients part.

**How it showed.** A process that had only reported, and never selected a model, delivered none of 30 reports.

**Cause.** The [idle poll](idle-client-never-reconnects.md) began with the first `select_model`.

**Fix.** In both clients, the first report connects.

**Test.** `test_first_report_connects`, and `test_close_leaves_a_gap_for_what_the_agent_did_not_save` of the C client.
