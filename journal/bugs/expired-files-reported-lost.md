# A rebuilt catalog reported expired files as lost

- **Found by:** the model tester `core`, and a review for an old or deleted `catalog.db`.
- **Symptom:** `lost_files` and `doctor` named files whose retention had ended.
- **Cause:** An unchanged section keeps its retired list, with expired entries. A catalog that skipped generations counted only those that an entry names.
- **Fix:** Each collection also counts the generations of the origin's own publish log. Those that a replica tells of only keep a file out of `lost_files`: a first version counted them too, which let a lying replica end a retention. A catalog that is more than the retention behind that log is rebuilt, because catching up dates every retirement at the newest head. Rewriting unchanged retired lists was not chosen: it costs a scan of every section in each publish.
- **Cost:** None. An origin without a log, or with a retention above the log's 100 entries, can still name such files.
- **Test:** `rebuilt-origin-does-not-report-expired-files-as-lost.py`, `old-catalog-reports-no-expired-files-as-lost.py`.
