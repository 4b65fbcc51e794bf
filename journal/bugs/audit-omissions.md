# The audit log omitted posted incidents, and its filter missed retirements

**Found by** a model tester of the API part.

**Symptom.** An operator token posted an incident, which can roll a model back, and the audit log had no entry of that token.
`koru audit --target robot-1` did not find a retirement of two robots.

**Cause.** Postings saved no command. A retirement's target is the list of its robots, and the filter compared the whole text.

**Fix.** Each batch that counts an incident saves an `incidents.post` entry. From feature level 3 these expire like enrollments. The
filter matches each robot of a list. A posting now costs one entry of the decision log.

**Test.** `ReportServiceTest.postedIncidentsAreAudited`, `AuditLogTest.onlyOldEnrollmentsAndPostsExpire` and `AuditQueryTest`.
