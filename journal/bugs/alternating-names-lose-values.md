# Alternating metric names cost the gate measured values

**Found by** the project's own measurements.

**How it showed.** A robot alternated two lists of 40 names 50 times a second. The gate got only a part of the values.

**Cause.** A summary has 64 names. Each change of the list closed one, up to eight a second, and the names of further ones were dropped.

**Fix.** A summary whose names are full covers no further report, but takes later values of its names for up to 800 ms. So the rate of summaries follows the number
of lists, and not the rate of reports. Events stay in the summary of their report, by which the cluster deduplicates them.

**Rejected.** Further summaries without reports would mark the robot as idle on existing servers.

**Test.** `ReportCollectorTest.alternatingNamesLoseNoMeasuredValue`.

**Limit.** Seven lists in turn, which the manual states. A gateway accepts a bounded rate of summaries from a robot, so some limit must remain.
