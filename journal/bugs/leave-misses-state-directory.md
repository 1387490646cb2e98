# `leave` failed on a mounted state directory, and missed a configured one

- **Found by:** the model testers `operator` and `fleet`.
- **Symptom:** It exited 1 with `EBUSY`, or exited 0 and left the peer and its store.
- **Cause:** It removed the packaged path, including the directory itself.
- **Fix:** It takes the directory from apt's settings, locks it, and deletes only the peer's names there.
- **Cost:** None.
- **Test:** `leave-succeeds-on-mounted-disk.py`, `leave-deletes-configured-store.py`
