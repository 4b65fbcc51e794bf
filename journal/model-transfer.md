# Storing and sending each file once

**Problem.** At `9eedafde` a release had at most 64 files, because every directive carried its listing. A changed head sent the backbone again, and
every robot stored it again. A site cache that was asked for 14 models completed none. A restarted agent hashed for 20 s per GiB before it assigned
a model. The times below are from three cores of a shared 32-vCPU machine with a load average of 50 to 60, so they are upper bounds.

## Uploads

| Option | Verdict |
|---|---|
| Keep one request, and skip the files that the leader has | The CLI still sends them, and a kill starts over |
| Sessions on the leader's disk | A failover starts over, and the leader needs a second record of what to keep |
| **Announce the model in the log first** | The followers copy partial files while they arrive, so the next leader knows the offset. The announcement is also the only reason to keep a file |

Uploads and downloads write the same partial file, and skip the bytes that it has. That removed the second copy that an upload needed on the leader.

## Listings

A manifest above 8 KiB has one entry for each hardware revision instead of its files: the total size and a digest of the sorted files. The rules for
hardware, for moved robots and for reordered releases work on those entries unchanged. They also protect agents of `9eedafde`: without any entry, such
an agent would download the listing, find its digest correct, and run it as the model. It rejects the entries instead.

Smaller listings stay in the directive. Sending digests only to new agents would need two encodings of each cohort's directive, to save at most 8 KiB.

## Many files

One connection per file costs about four round trips, which is 2.5 hours for 10,000 files at 230 ms (computed). One connection now carries the
requests of 64 files. A cache looks at the queued requests when the first one misses, and asks a gateway about a robot every 5 s instead of for
each file. In the simulated network with 100 ms each way, 1,000 files pass a cache in under 20 s.

## The site cache

It never evicts a file that was requested in the last 8 s, and a new file waits instead. 100 models of 100 kB went to 200 robots through a cache for 10:

| Version | Copies on the uplink |
|---|---|
| A waiting file discarded a window of chunks at each retry | 2.6 |
| It asks for space before it requests again | 1.36 |
| Its first request is small | 1.40: the rest was requested before the first write had failed |
| The rest waits for that write | Under 1.1 |

With real processes, 14 models of 8 MiB over 1 MB/s took 135 s and 1.02 copies. At `9eedafde`, 2 of 14 robots were done after 400 s and 3.19 copies.

The first run at 6 GB showed that a robot stayed on the gateway for the rest of each file after one restart of the cache, which got only 3.9 GB. Robots now return.

## Canaries first

135 robots share 50 Mbit/s with a round trip of 80 ms, behind three gateways. At `9eedafde`, five canaries needed 85 s for 3.2 s of their own bytes. The simulator's
progress lines give the times to within 5 s. One run each, with six canaries and 20 MB, which need 19.2 s:

| Version | All canaries run the model after |
|---|---|
| A gateway defers background requests while it serves the site, and those yield at a queue of 40 ms instead of 100 ms | 30 to 35 s |
| Downloads also yield to the queueing delay of the robot's main connection | 23 to 28 s |

A gateway without a canary defers nothing, so the delay has to do it. We think that connections which opened behind the canaries' queue took it for the link's latency.
The main connection knows the empty link. A window below one chunk becomes a pause of up to 4 s, because 1,000 robots with 4 KiB each fill 10 Mbit/s for 3.3 s.

With 114 robots downloading 50 MB each over 10 Mbit/s, a rollback reached the 21 canaries 103 ms after it was saved (one run; 890 ms at `9eedafde`). The summaries' age at
the 99th percentile was 0.4 s, against 0.2 s on the idle link, and 1.5 s in the five seconds after those robots had all reconnected.

### The window oscillated

With 50 MB instead of 20, five canaries needed 79 s for 40 s of bytes (`scenarios/limits/downlink.yaml`). Four were done after 45 s. The window halved above its target and quadrupled on an
empty queue, so the queue swung between 0 and about 500 ms. Each time it emptied, the robots of the gateways without a canary grew, and the last canary was then one of 88.
`SharedLink` reproduces that in milliseconds. The table has the worst of ten seeds, as a multiple of the canaries' own time. Each row adds a change, and columns give Mbit/s, round trip, canaries and others.

| Version | 50, 80 ms, 5, 130 | 10, 200 ms, 12, 120 | 500, 30 ms, 20, 500 | 10, 80 ms, 5, 1,000 |
|---|---|---|---|---|
| Halve or quadruple | 3.49 | 2.71 | 2.18 | 38 |
| Proportional to the error, and background downloads start at x1.5 | 1.26 | 1.29 | 1.66 | 14 |
| Background downloads start up to 5 s later | 1.56 | 1.27 | 1.77 | 458 |
| 7 to 14 s later, random pauses of 3 to 7 s, and a canary doubles below 60 ms | 1.40 | 2.98 | 2.33 | 3.37 |
| A canary pauses only above 300 ms | 1.12 | 1.10 | 1.11 | 1.49 |
| **No later start**, and background downloads shrink by at least 15% | 1.12 | 1.14 | 1.09 | 1.55 |

We expected the later start to help. It teaches the others the canaries' queue as the link's latency. The 458 probably came from equal pauses, with which a canary meets the same burst each time.
The later start does shorten the first burst: 1,000 robots on 10 Mbit/s queue for 2.4 s without it, and for 1.0 s with it. Sending a site's robots to one gateway would make the deferral exact, but
leave the site only that gateway's part of its rate.

### A thousand robots on a slow link

`SharedLink` now also counts 2 kB for each handshake. At its smallest window a download sent 2 KiB every 5 s, which is a third of 10 Mbit/s for 1,000 robots, only to learn what the main connection
measures anyway. The table has the worst of ten seeds for 5 canaries and 1,000 others on 10 Mbit/s and 80 ms. Each row adds to the one above, unless it says "only".

| Version | Canaries' time | Longest queue |
|---|---|---|
| Before | 1.61 | 2.1 s |
| Only a random start within 10 s; within 20 s | 1.52; 1.53 | 0.9 s; 1.3 s |
| Only up to six skipped requests while the main connection sees a queue | 1.31 | 2.1 s |
| Both, within 10 s | 1.42 | 0.9 s |
| Only in this row: the start also waits for an empty queue | 1.44 | 1.0 s |
| A first window of one chunk | 1.29 | 0.8 s |
| Skipping from a window of two chunks | 1.25 | 0.8 s |
| **The first four pauses last 250 ms** (30 other seeds) | 1.37 | 0.93 s |

Without the short pauses, a single background download took its own chunks for other traffic: it used 51% of 256 kbit/s and 67% of 1 Mbit/s. It now uses 85% and 92%, against 93% and 92% before.
The limit is about 7 kbit/s for each robot: 300 robots on 2 Mbit/s give 1.39 and 1.05 s (before: 1.90 and 4.1 s, without handshakes), and then use 87% of the link in the next minute.

### Large models in the simulator

Scaling a small file's bytes on the link would make the smallest chunk megabytes, and change the window that is under test. Live robots instead receive and hash every byte, and store only a
header from which the content follows. The price is about the CPU time of real transfers, so the sum of a scenario's links has to stay within a few Gbit/s.

The seeds with listings, deltas and prefetches found no violation. Their first check failed in 7 of 24, because it awaited a prefetch directly after the faults. Five of those seeds end in a probe, during which a robot
stages only the watched model. The schedules have changed since, so the other two, 31 and 191, cannot be replayed. That check was repeated on the same 24 seeds: 18 failed, each with an active rollout or an open probe, and 6 passed. The check now follows a promotion, where all 24 pass, and the manual says that a prefetch waits.

## Hard links and fingerprints

A link changes a file's change time, and so the fingerprint of the fallback that shares it.

| Option | Verdict |
|---|---|
| Use the modification time only | It misses a tool that restores that time |
| Renew the fingerprints under a lock | A revert would wait for the deletion of gigabytes |
| **Let modification times stand in while links change** | No wait. The flag is saved, so a crash in between costs nothing |

Sharing has a price: one bad sector damages the known-good model and its fallback together. The repair of one relinks the other.
