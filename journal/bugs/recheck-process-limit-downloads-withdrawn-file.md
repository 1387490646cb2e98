# Under a `ulimit`, `apt-get download` delivers a withdrawn package

- **Found by:** the model tester `review2`.
- **Symptom:** With a limit of 500 processes, apt used its own method.
- **Cause:** The launcher's threshold was 512, and only dpkg's hook checks withdrawals without the method.
- **Fix:** The threshold is 256. **Below it, and under a low memory limit, the bug is open.** Starting the method regardless would fail every apt command there once any file is withdrawn.
- **Test:** `e2e/scenarios/recheck-process-limit-downloads-withdrawn-file.py`; `--low-limit` shows the rest
