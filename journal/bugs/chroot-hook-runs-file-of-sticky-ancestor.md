# The hook before dpkg ran a user's program from a sticky ancestor

- **Found by:** a model tester of the fix. No release has this hole.
- **Symptom:** With a chroot below `/var/tmp` and no `/proc`, a user's file ran as root.
- **Cause:** A sticky ancestor counted if root owned its `usr` and `etc`. A user could move root's writable directories there, or exchange the entries between two checks.
- **Fix:** No directory that another user can write to counts, except the topmost. The same tester showed that the search never ended at an ancestor that it could not enter; it now stops there (`hook-search-ends.py`).
- **Cost:** A chroot without `/proc` cannot install if apt's own root is a chroot that others can write to.
- **Test:** `e2e/scenarios/withdrawal/hook-runs-no-file-of-sticky-ancestor.py`
