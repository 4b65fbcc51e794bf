# Two spellings of a label made selectors miss cohorts

**Found by** a model tester of the clients part.

**Symptom.** With `yes` in one row and `Yes` in another, `rollback --label cold_store=yes --wait` exited with 0, and the second site kept the model.

**Cause.** Only sites, hardware revisions and tasks were compared by spelling.

**Fix.** The CSV reader compares the values of each column that it keeps as a label, and refuses spreadsheet error values. The controller compares each new label with those that remain in the inventory.

**Test.** `InventoryCsvTest`, `ImportRulesTest.refusesAnotherSpellingOfASavedLabelUnlessItReplacesIt`.

**Cost.** A file with two spellings of a label, which was accepted before, is refused.
