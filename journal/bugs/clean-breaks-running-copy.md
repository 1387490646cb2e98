# `clean` made a running copy of the export incomplete

- **Found by:** the model tester `history`.
- **Symptom:** rsync exited 0 without a package that its index lists.
- **Cause:** `RemoveLinks` also unlinked from the previous tree.
- **Fix:** The previous tree's root is renewed before a file of its generation leaves it, so the copy fails. Protecting that generation was rejected: a full store could then not take the next one.
- **Cost:** Such a copy must be repeated.
- **Test:** `copy-during-clean-has-listed-files.py`
- **Failed attempt:** During an update, the first fix left the link to a later one. An eviction then freed no space and went on, so `TestExportAtItsFreeSpaceReserveEvictsOnlyWhatANewFileNeeds` lost 9 or 10 packages instead of 2 in some runs. Now only the renewal is deferred, and a copy that ends before it can still lack that package.
