# A cohort with a comma in its name could not be rolled back by name

**Found by** a model reviewer, from the code.

**How it showed.** `rollback --cohort 'Bonn, South/a/pick'` was refused, because it named two unknown cohorts.

**Cause.** The option was split at every comma.

**Fix.** It is split only between whole ids or names. An ambiguous list is still refused as naming an unknown cohort.

**Test.** `CohortListTest`.
