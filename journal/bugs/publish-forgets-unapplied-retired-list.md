# A publish forgot a retired list that was not yet applied

- **Found by:** a model developer, by reading.
- **Symptom:** If a restored origin published while a retired list was unavailable, the next collection deleted the retired files of that list.
- **Cause:** `Build` dropped the record of unapplied lists together with the head that named them.
- **Fix:** The catalog keeps such a list until it is applied or all its entries have expired. The restore looks for it in every source.
- **Cost:** While a list is lost, the origin deletes only the imports of failed publishes, for at most `--retained-generations`.
- **Test:** `TestBuildKeepsAnUnappliedRetiredListUntilItLoadsOrExpires`
