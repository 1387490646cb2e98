# Under a `ulimit`, `apt-get download` delivers a withdrawn package

- **Found by:** the model tester `review2`.
- **Symptom:** With a limit of 500 processes, apt used its own method.
- **Cause:** The launcher's threshold was 512, and only dpkg's hook checks withdrawals without the method.
- **Fix:** The threshold is 256. Starting the method below it, or under a low memory limit, would fail every apt command
  there once any file is withdrawn. The launcher instead puts a Perl filter before apt's own method, which fails each
  request with a withdrawn `Expected-SHA256`. A shell pipeline would hide the method's exit from apt, and apt's signals from the method.
- **Open:** A request without a SHA-256 hash passes. The filter runs as root, and would have to hash and delete a file
  that the sandboxed method controls. A container has no state directory, so the launcher knows no withdrawal there.
- **Cost:** One more process for each host, only under such a limit and while a file is withdrawn.
- **Test:** `e2e/scenarios/recheck-process-limit-downloads-withdrawn-file.py`, with `--low-limit`, and
  `e2e/scenarios/method-withdrawal-under-ulimit.py`; `--sha512` shows the rest
