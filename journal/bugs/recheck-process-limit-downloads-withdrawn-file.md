# Under a `ulimit`, `apt-get download` delivers a withdrawn package

- **Found by:** the model tester `review2`.
- **Symptom:** With a limit of 500 processes, apt used its own method.
- **Cause:** The launcher's threshold was 512, and only dpkg's hook checks withdrawals without the method.
- **Fix:** The threshold is 256. **Below it, and under a low memory limit, the bug is open.** Starting the method regardless would fail every apt command there once any file is withdrawn.
- **Failed attempt:** A Perl filter before apt's own method passed `--low-limit`, but not with lists that have only SHA-512 hashes. It also ran as root and
  repeated the withdrawal rule outside Go, so it was reverted.
- **Test:** `e2e/scenarios/withdrawal/withdrawn-file-is-refused-under-process-limit.py`; `--low-limit` shows the rest
