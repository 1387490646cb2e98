# A named peer could not read the machine's private settings

- **Found by:** a model tester of the fix that gave it its own user.
- **Symptom:** It exited 78 if a shared drop-in file had mode 0640 and the group `pkgswarm-peer`.
- **Cause:** Its new user was not in that group.
- **Fix:** `join` adds it. Control sockets and keys have mode 0600, so the group gives no access to them.
- **Cost:** None.
- **Test:** `e2e/scenarios/packaging/named-peer-reads-private-shared-settings.py`
