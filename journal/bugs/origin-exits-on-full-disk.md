# The origin did not start on a full disk

- **Found by:** the recorder with `--upstream`, seed 20.
- **Symptom:** After a kill on a full disk, `serve` exited with `signed state not saved`, which also stopped its tracker. `origin` does the same.
- **Cause:** The catalog had a head that the state file lacked. The start treated the failed write of that state as fatal, unlike the running origin.
- **Fix:** The start ignores that error too. The catalog keeps the head, the write is repeated, and publishing waits for it.
- **Test:** `recovery/origin-starts-on-full-disk.py`.
