# The setup guide installed a key that the tracker could not read

- **Found by:** the model tester `maintainer`.
- **Symptom:** After a boot with a new disk and step 3 of the guide, the tracker failed with "read key: permission denied".
- **Cause:** The guide installed the key as root and relied on systemd, which changes owners only if the state directory itself has another owner.
- **Fix:** The guides set the owner of the tracker's key, of the files from `init` and of those from an offline rotation. A `chown` in the units was rejected: it needs a privileged process, and the origin reads its key's ctime to detect a restore.
- **Test:** `e2e/scenarios/packaging/installed-key-is-readable.py` runs the guide's commands.
