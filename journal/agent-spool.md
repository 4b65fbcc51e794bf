# The report spool

**Problem.** A robot must keep 24 hours of reports through crashes, accept 9,000 a second, and send current ones first.
The same code runs thousands of times in one simulator process.

**Options.** Only the last was built; the others were rejected by arithmetic.

- *One block per second, sent as written.* Each block costs 256 bytes of the 16 KiB window, so three hours take about 170
  round trips. Merged, they are 32 KB and take 3.
- *Segment files with a read cursor and an acknowledgement log.* It needs asynchronous reads, and splits ranges when
  acknowledgements arrive out of order. It would be right if the spool did not fit in memory, but an offline day is under
  300 KB (`ReportSpoolTest`).
- *Merged blocks in memory, mirrored to one append-only file.* Acknowledgements are never written. The file is compacted
  about every 250 blocks, and after a crash the cluster's deduplication absorbs the acknowledged rest.

**Details that matter.**

- A report made before the first directive has no site, and the site selects the partition that deduplicates it. If the
  robot sends it, crashes and is moved, it would count twice. So the first site is fsynced before such a block is sent.
  With that wait removed, 1 of the 300 seeds of `AgentFaultTest` fails.
- Blocks merge only while the sum of their intervals matches the clock to 500 ms, because the cluster derives each report's
  time from the intervals.
- The first version charged 64 bytes per block and merged into ropes. A control process whose intervals are wrong makes
  blocks that never merge, and 125,000 of those would not fit the heap during a compaction. The charge is now 256 bytes
  and merges are flat. The price is that such a process gets about 9 hours instead of 24.
- Summaries are not spooled. The gate ignores old ones, and the raw reports have the same data.
- A revert first sent three frames at once: the status at its start, and the open summary and the status at its end. They
  competed with the gateway's fan-out and aligned the report phase of the whole fleet. All three now ride on the next
  regular frame (`SummaryTest`). The effect on the rollback time was not measured by itself.

## Reports at a crash

**Problem.** The recorder in `tools/promise_check` lost 140 to 216 reports per run, all just before a SIGKILL of their agent,
and the totals showed no gap. Only the last option was built.

- *Fsync each report.* That is ten times the flash writes at 10 reports a second, and the lines in the socket's buffer are
  still lost.
- *The client resends, and the spool records each client's position.* A block leaves for the cluster while it is being written.
  After a crash between the two, the resent reports get a new identity and count twice. Sending only fsynced blocks avoids
  that, but a robot with a full disk would then deliver no raw reports at all.
- *Confirm after the regular fsync, and declare the rest as a gap.* Nothing counts twice, and it also covers the reports made
  while no agent runs. It costs one line a second on the socket. The content of the unconfirmed reports is still lost.
