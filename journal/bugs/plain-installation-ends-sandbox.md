# After a plain installation, python-apt downloaded as root

- **Found by:** a model tester.
- **Symptom:** `unattended-upgrade` ran every method as root, until `apt` or `apt-get` locked the cache again.
- **Cause:** The hook takes `archives/partial` from `_apt`, and only `pkgAcquire::GetLock` returned it, which python-apt does not call.
- **Fix:** The hook after dpkg returns it. So does the hook before an update, unless the cache is locked, for an installation that ended before dpkg.
- **Cost:** None. Between such an end and the next update, python-apt still downloads as root.
- **Test:** `plain/plain-installation-keeps-download-sandbox.py`
