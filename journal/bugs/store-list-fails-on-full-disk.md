# `list` failed on a full disk

- **Found by:** the model tester `store`.
- **Symptom:** It exited 1 with `no space left on device`.
- **Cause:** It spools the listing to a file.
- **Fix:** It uses memory if that fails.
- **Test:** `e2e/scenarios/store/list-works-on-full-disk.py`
