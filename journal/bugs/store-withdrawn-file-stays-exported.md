# A replica without a catalog kept exporting a withdrawn file

- **Found by:** the model tester `store`.
- **Symptom:** The file left the store, but not the export.
- **Cause:** Only a refresh applied withdrawals to the export, and none runs without a head.
- **Fix:** Whenever no refresh can apply them, a separate loop hashes both trees and deletes withdrawn content, with retries.
- **Test:** `e2e/scenarios/export/withdrawn-file-leaves-export.py`
