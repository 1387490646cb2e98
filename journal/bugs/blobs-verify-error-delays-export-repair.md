# One failed file made `verify` skip the repair of the others

- **Found by:** a lead from reading the code, which the model fixer `blobs` reproduced.
- **Symptom:** With one undeletable corrupt file, `verify` returned before the other corrupt files were back in the export (S7, E7). It also left the files without a record unchecked.
- **Cause:** The first error ended `Store.Verify` before the unrecorded files, the pass over those, and the command before its refetch and `RepairExport`. The background repair then followed the backoff of the failing file.
- **Fix:** Each step runs after an error, and the first error is returned at the end. A rebuild of `store.db` also continues after the error of one file.
- **Cost:** A `verify` that fails takes as long as its refetches.
- **Test:** `e2e/scenarios/export/verify-error-does-not-delay-repair.py`, `TestUndeletableFileDoesNotEndTheVerificationOfUnrecordedFiles`.
