# A withdrawal reported no problem while the archive was unmounted

- **Found by:** the model tester `maintainer`.
- **Symptom:** `withdraw` wrote `.pkgswarm/` into the empty mount point without a warning, so the mounted archive kept the earlier roster.
- **Cause:** Only a missing or unwritable directory counted as an unavailable archive.
- **Fix:** An empty one counts too: roster commands report that mirrors get the change only with the next publish, as in the other two cases. The origin does not watch for the mount; trackers distribute the change meanwhile.
- **Test:** `e2e/scenarios/maintainer-withdrawal-in-unmounted-archive.py`
