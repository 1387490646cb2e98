# `get` reported evicted files as complete

- **Found by:** the model tester `history`.
- **Symptom:** 176 of 600 retired files were gone at exit 0.
- **Cause:** Later files evicted earlier ones.
- **Fix:** `get` checks every file at its end, and fails.
- **Cost:** One map lookup for each file.
- **Test:** `get-returns-with-every-file-complete.py`
