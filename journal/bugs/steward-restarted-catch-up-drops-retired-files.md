# A restart during a restored replica's catch-up deleted the export's retired packages

- **Found by:** the model tester `steward`.
- **Symptom:** The replica started on a generation to which it had never switched, and removed retired packages from its export.
- **Cause:** Each catalog transaction saves the committed revision again. `ApplyRetiredCopy` saved the staged one instead, and so
  committed it before its files were stored. After the restart the export was no longer ahead, so nothing restored its retired files.
- **Fix:** A stager names the committed revision separately from its base. Every other stager starts from the committed one.
- **Test:** `TestRetiredCopyDoesNotCommitTheStagedGeneration`; `e2e/scenarios/export/restarted-catch-up-keeps-retired-files.py`.
