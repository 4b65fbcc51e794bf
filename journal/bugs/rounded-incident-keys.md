# Incidents were dropped if a spreadsheet had rounded their keys

**Found by** a model tester of the clients part.

**How it showed.** Three incidents with the key `2.02701E+12` counted as one, and the command exited with 0.

**Cause.** Only the inventory reader refused rounded numbers.

**Fix.** The check is in `CsvRow`, and applies to the robot and the key of an incident. Rows with one key and different times stay accepted, because the manual says that a key counts once.

**Test.** `IncidentCsvTest`.

**Cost.** None.
