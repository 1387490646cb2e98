# A peer that missed a rollback lacked the retired file

- **Found by:** the model tester `publish`.
- **Symptom:** It answered 404 for a retained package.
- **Cause:** An equal snapshot was taken to mean that no generation was missed.
- **Fix:** The catch-up compares section generations, and loads the retired list after a gap.
- **Test:** `e2e/scenarios/store/lagging-peer-serves-retired-file.py`.
