# Data out: the segment index, stored sums, Parquet and S3

## Problem

One robot's export and the hourly sums decoded every report of their window, one segment per request. Extrapolated to 30 days of 42,000 robots,
that was 6 to 16 hours, and days. The targets, on a billion reports, are 2 s for one robot's day and 10 s for the sums.

## The index

| Option | Result |
|---|---|
| An index beside unchanged segments | Not built. A zstd column is decompressed whole, so an offset saves little. Skipping alone takes 24 ms a segment, or 33 s for a billion |
| A second copy, sorted by robot | Not built. It doubles the disk |
| Chunks, found by ranges of robot ids or names | Not built. A restore can change the ids, and names need not follow the order of the rows, which page tokens depend on |
| **Chunks with Bloom filters** | Chosen. A chunk has the old encoding, so an old file is a segment with one chunk, and there is one decoder |

One segment of `SegmentEncoderTest` with 42,000 robots, in memory, in thread CPU time. The encoding is the best of 8 runs, and the read is a mean over different robots.

| Rows per chunk | Bytes per report | Encoding, ms | One robot, ms | With 8 measured values: bytes | Encoding | One robot |
|---|---|---|---|---|---|---|
| No chunks | 3.70 | 77 | 23.8 | 12.60 | 242 | 56.0 |
| 32 KiB | 3.81 | 106 | 0.29 | 13.99 | 422 | 0.53 |
| **128 KiB** | 3.64 | 85 | 0.40 | 12.88 | 260 | 0.53 |
| 512 KiB | 3.80 | 81 | 1.28 | 12.78 | 224 | 1.50 |

I expected chunks to cost 5% of the space. Without metrics they cost none, the filters included. The encoding runs on the segment worker; the partition's thread only sets a flag at each seal.

A page used to end with its segment, which made 1,401 requests. It now spans segments for 500 ms. The API's export throttle then paused as long
as each such page had taken, so it now has a credit of 3 s. `LocalDisk.openDirectory` syncs the parent, twice per segment, so readers cache the directories.
These three changes were not measured one by one.

## The sums

| Option | Result |
|---|---|
| By cohort, in the replicated state or at the seal | Not built. A partition can learn of a move long after it happened, which would make the stored sum wrong. The state would also cost the partition's thread |
| By robot, in each segment | Not built. With 17 reports per robot and segment, it leaves 59 million rows in a billion reports |
| **By robot, for 32 segments, derived by each replica** | Chosen. 0.024 bytes per report. It needs no feature level, covers old segments, and a damaged file is recomputed |

A stored row has its first and last end time. If a move or a rollout's boundary lies between them, the query reads that robot's chunks instead.
The file's name has the log's generation, because a forced recovery can seal other rows under a segment's id.

Decoding into sums without a message per report took 125 ns a report in a profile, and 9eedafde takes 1.2 µs a report through the API. Without stored sums, a first version had summed half a billion
reports after about 150 s, when I stopped it. It also spent a quarter of its samples in constructing a `HealthReport` per report, which was then removed.

## Measurements

`benchmarks/report-index/run`: one node with all roles, the CLI and the script on 3 Xeon vCPUs, with TLS and a warm page cache. **The 32-core machine had a load of 90 to 180, and two or three of these runs
often shared the 3 vCPUs.** So the old and the new version did not alternate, and the spread is wide. "New" is ee000255 with the throttle's credit and the allocation-free decoder. The script checked each answer against the generator.

| Seconds | Version | Runs | One robot, API | One robot, CLI | Sums, API | Sums, CLI |
|---|---|---|---|---|---|---|
| 1e9 reports, 42,000 robots; one has 23,810 | 9eedafde | 1 | 138 | 192 | Not run; about 1,200 by the row below | Not run |
| | New | 3 | 1.07; 0.76; 0.92 | 4.55; 3.24; 2.69 | 5.2; 5.7; 5.0 | 7.6; 6.7; 5.7 |
| | New, beside the old version's run | 3 | 1.57; **2.89**; 1.37 | 4.00; 4.27; 3.04 | | 7.2; 6.5; 6.8 |
| 1e9 reports, 11,575 robots; one has 86,394 | New | 3 | **2.06**; 1.37; 1.59 | 4.85; 3.90; 4.20 | 1.0; 1.0; 0.9 | 3.0; 2.5; 3.6 |
| | New, later | 3 | 1.80; 1.60; 1.72 | 4.49; 5.42; 5.62 | | 3.2; 3.6; 3.8 |
| 1e8 reports, 42,000 robots, 8 measured values | New | 3 | 0.41; 0.39; 0.32 | 2.4; 2.4; 2.6 | 5.1; 6.4; 5.3 | **9.9; 11.0; 10.6** |
| 2e7 reports, 42,000 robots; too few for stored sums | 9eedafde | 3 | 4.7; 2.7; 2.4 | 6.8; 5.5; 3.8 | 29; 24; 24 | 42; 27; 26 |
| | New | 3 | 0.13; 0.19; 0.11 | 1.7; 4.4; 2.8 | 6.4; 5.0; 3.6 | 9.2; 10.0; 6.7 |

The later runs checked only the numbers of reports. The last two rows show the gains of the index and the decoder without stored sums.
With a `--from` inside a file of sums, the first fleet's sums took 8.8, 7.4 and 9.4 s through the CLI.

**What stands in the way.** The CLI misses the 2 s. Its start and an empty export took 1.1 to 2.1 s here, and for 86,394 reports it uses about 6 CPU-seconds, mostly for JSON and AES-GCM on a cold JVM. Limiting it to the first
compiler was slower (4.9 to 5.9 s against 4.4 to 5.0), and a 400 MB young generation gained about 10%, which is within the noise. It needs a binary page format in the API.
The sums spend over half of their time in the 25 newest segments, which have no file yet, and a window with two such ends can exceed 10 s. Files of 16 segments would halve that part and double the other.
With 8 measured values, a tenth of a billion already takes 10 s through the CLI. A billion of those was not run, and would miss the target.

**What failed.** The benchmark first restarted the node after replacing its segments, and the log's replay wrote the small ones back; its check of the totals caught that. The first check in the seeded simulation passed with a sabotaged
reader, because no seed had 32 segments. Simulated nodes now sum every 3, and both seeds that I tried then failed with the sabotage.

## Parquet

| Library | Result |
|---|---|
| parquet-java 1.18 with its default configuration and codecs | Needs Hadoop at run time |
| **parquet-java with `PlainParquetConfiguration` and a codec around zstd-jni** | Chosen. 10 MB that only `report export` loads. Hadoop's API jar is needed only to compile |
| parquet-floor | Wraps the same library, and ships replacements of Hadoop's classes |
| Hardwood | Needs Java 21 |
| DuckDB's driver | A large native library, and the test would lose its independent reader |

A report's rollout and arm are derived at query time from its cohort, model and end time, so the reports of earlier releases have them too. The price is that an archive has none.

## S3

`ObjectStore` has a directory or a bucket behind it, and the archiver and the archive's reader use only that. The archiver used to take any failed read for damage, and replaced the copy. After a forced recovery that copy can have other rows,
so a transient error of a bucket would have destroyed them. Only `DamagedObjectException` now allows a replacement.

SeaweedFS refused the SDK's default for uploaded parts, a trailing CRC-32 ("The Content-Md5 you specified is not valid"), so uploads carry `Content-MD5`. DuckDB refuses conda-forge's `httpfs`
extension, which is unsigned, so the check fetches the objects with curl, and DuckDB reads those files.
