# A withdrawal reported no problem while the archive was unmounted

- **Found by:** the model tester `maintainer`.
- **Symptom:** `withdraw` wrote `.pkgswarm/` into the empty mount point without a warning, so the mounted archive kept the earlier roster.
- **Cause:** Only a missing or unwritable directory counted as an unavailable archive, and a roster change wrote the archive only once.
- **Fix:** Every 5 s, the origin writes its roster to a mounted archive that has an earlier one, or whose last write failed. Repeated failures lengthen the interval to at most a minute.
- **Failed attempt:** A warning for an empty directory left the mirrors without the withdrawal until the next publish.
- **Test:** `e2e/scenarios/publish/withdrawal-reaches-remounted-archive.py`, also with `--missing` and `--restart`. It no longer publishes after the warning.
