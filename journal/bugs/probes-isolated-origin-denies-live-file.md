# A restored origin without trackers denied a live file by its hash

- **Found by:** the model tester `probes`.
- **Symptom:** The origin answered 503 for the path of a package that was published after its backup, but 404 for its hash. A peer passed that 404 to its client.
- **Cause:** Only requests by path considered that the catalog may be incomplete.
- **Fix:** While it may be incomplete, a hash that neither the catalog nor a withdrawal names gets 503 too.
- **Cost:** Without a tracker majority, a request for an expired file fails with 503 after a timeout instead of 404.
- **Test:** `e2e/scenarios/recovery/isolated-origin-does-not-deny-live-file.py`.
