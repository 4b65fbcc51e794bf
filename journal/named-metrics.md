# Named metrics in reports

**Problem.** A model that cut picks by 75% was promoted, and a report with `collision_count` was refused whole. Fleets need
their own metrics without an agent upgrade, at no more than 13 stored bytes per report with 12 metrics.

## Identity

| Option | Verdict |
|---|---|
| Ids from the definitions | An agent would need the definitions, and a spool outlives them |
| A hash of the name | Smallest, but operators could not see an undefined name |
| Names in every frame | About 300 bytes a second for eight names, and a second packet for 32 (estimated) |
| **A sorted name list per block, sent when it changes on a connection** | Chosen. A reading costs one tag byte, and a spooled block describes itself |

A full list restarts from the current report's names. Otherwise a control process that once sent order numbers as names
would lose its real metrics until the agent restarts.

## Values

The design study used the top 16 bits of a float, rounded at random: 8.6 stored bytes for eight values. That exports 4.2 as
4.1875 or 4.21875, and moves values across a limit. Three decimal digits also fit 16 bits, and were chosen.

Stored bytes per report for 42,000 robots at one report a second, with eight lognormal values (`SegmentEncoderTest`). A
value is its difference from the column's median, split into a Huffman-coded high part and raw low bits.

| Bits in the high part's interquartile range | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Readings alone | 8.95 | 8.82 | 8.82 | 8.89 | 9.13 |
| Total, 15 MiB segments | 13.91 | 13.78 | 13.79 | 13.86 | 14.09 |
| Total, 30 MiB segments | 12.72 | 12.59 | **12.60** | 12.67 | 12.87 |

The first guess, 6 bits, was the worst. The larger surprise was the stream table: wider rows left each robot eight rows per
segment, and its name and boot id cost 1.67 bytes per report. Segments with readings are therefore twice as large.

Totals of named metrics are per site. Per robot they would have doubled the state that every block touches.
