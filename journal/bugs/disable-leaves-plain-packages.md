# apt disable left plain packages

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** After a stopped upgrade and `pkgswarm apt disable`, the plain packages and their records stayed in apt's cache.
- **Cause:** Only the hook deleted them, and the command deleted the hook.
- **Fix:** The command first runs the hook, if it can lock apt's cache.
- **Limit:** The maintainer scripts run the command while apt has the lock, and dpkg may still need the files. They then stay until `apt clean`.
- **Test:** `e2e/scenarios/plain/disable-deletes-plain-packages.py`.
