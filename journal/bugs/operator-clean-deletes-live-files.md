# `clean` deleted a live file of an unloaded section

- **Found by:** the model tester `operator`.
- **Symptom:** `get` reported a package complete, and `clean` deleted it.
- **Cause:** Unloading a section retires its entries, and a request accepted the retired entry.
- **Fix:** Such a request loads the section first. If that fails, a stored copy is still served, and is not yet protected.
- **Cost:** That request waits for the section.
- **Test:** `e2e/scenarios/store/clean-keeps-live-files.py`.
