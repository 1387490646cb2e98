# The owner of a chroot's parent directory could have a program run as root

- **Found by:** a model tester. No release had this bug.
- **Symptom:** With an image without `/proc` mounted in a user's home, the hook took that home for apt's root, and ran the user's script.
- **Cause:** It checked owners only in a sticky directory, assuming that any other writer could replace the chroot anyway. A mount point cannot be renamed.
- **Fix:** It [checks the owner and the mode](../hook-in-a-chroot.md) of every ancestor, and skips those of other users.
- **Cost:** One run of `stat` for each ancestor that has `usr` and `etc`.
- **Test:** `withdrawal/hook-runs-no-file-of-ancestor-owner.py`
