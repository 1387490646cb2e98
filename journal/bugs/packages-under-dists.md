# Packages below dists/ counted as apt indexes

- **Found by:** the model testers `aging` and `publish`.
- **Symptom:** They expired after two generations, and new bytes under their paths were accepted.
- **Cause:** `IsIndexPath` tested only the prefix.
- **Fix:** It excludes the file names of packages.
- **Test:** `e2e/scenarios/store/packages-under-dists-are-retained.py`, `e2e/scenarios/publish/changed-package-under-dists-is-refused.py`.
