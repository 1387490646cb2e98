# A power loss during dpkg lost a plain package

- **Found by:** the model tester `client`.
- **Symptom:** The base was replaced, the saved file was empty, and the offline repair failed.
- **Cause:** The method did not sync the file.
- **Fix:** It syncs the file and its directory before it reports them.
- **Cost:** Two `fsync` calls for each package; [the decision](../plain-package-location.md) has the time.
- **Test:** `plain/plain-package-survives-power-loss.py`.
