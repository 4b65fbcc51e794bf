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
