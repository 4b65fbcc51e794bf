# Late reports as evidence

**Problem.** Summaries expire after 15 s without a connection, so an incident that cut its robot's link never reached the
gate. That hid a threefold harm, and a critical event must count however late it is.

| Option | Verdict |
|---|---|
| The agent keeps and merges expired summaries | Lost in a power cut, which is what follows a collision |
| The gate reads all raw reports | Its load would follow a storm |
| **Summaries name their reports, and a partition scores the late reports that none covered** | Chosen. One more range set per boot; two array fields on the fast path |

`SummaryApplierTest` delivers each report through either or both lanes in random order, and expects each event once.

## Two wrong guesses

**"Late data is harmless if its working time comes with it."** The gate dates everything by arrival. When 3,000 of 42,000
robots replayed three hours during a tenfold harm, the evidence had 18.7 million robot-seconds instead of 0.7 million and a
ratio of 0.88, and the rollback took about 150 s instead of 3. Data over 60 s old now goes to a separate count that only
critical events read. The 15 s that led to a silence still count for 15 minutes, so link-cutting incidents stay visible.

**"The last minute is too little to matter."** It arrives within one second. With 36 takeovers an hour in the backlog, the
gross harm rule rolled back a good model. Events over 10 s old now bypass the rules for sudden rises. The slow detectors
still see them, and can start a probe. A limit of 2.5 s was considered and not tried: it would blind those rules whenever
a storm makes the lag vary.

Both faults passed every unit test, and showed only in a live run with a replay. `CountingTest` now has each.

## A timely report without its summary

A raw report that was stored in time was never scored, since its summary was on its way. A gateway's crash and 15 s offline then
lost a critical event. Only the last option was built.

| Option | Verdict |
|---|---|
| Keep uncovered events for 15 s, and score them then | More replicated state, in snapshots and splits |
| Score every block that overtakes its summary, or each one with an event | The summary is then discarded with its measured values, and the cost follows a storm |
| **Score a block at once if it has a critical event** | Chosen. The statistical tests lose a second's events together with its working time, on either model |

`BacklogScorerTest` has that case, and three more that were found by reading:

- A summary that overlapped scored reports in part was discarded, but marked its other reports as counted.
- A boot that had delivered only its restart signal passed for one of the first release, so its spool was never scored.
- Late reports added their working time to a named metric of completions, but not their completions, and no named attempts. An outage
  thus lowered that metric.
