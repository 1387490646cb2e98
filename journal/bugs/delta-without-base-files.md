# A delta was downloaded although its base files were missing

- **Symptom:** With the installed files deleted, a machine received 120% of the packages' size, and took 11.5 s instead of 8.1.
- **Cause:** dpkg's status alone selected the base.
- **Fix:** The peer checks each file of dpkg's `.md5sums` with `stat`. Without that list, one package tries its delta first.
- **Failed:** The first probe counted the control member as a success, although it needs no file: 116%. Continuing the other downloads during the probe put its delta behind all of them. Two probes left 104%, and one leaves 102%.
- **Test:** `e2e/scenarios/delta/missing-bases-do-not-delay-upgrade.py`
