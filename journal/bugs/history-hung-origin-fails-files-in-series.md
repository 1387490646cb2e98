# A hung origin failed a client's files in series

- **Found by:** the model tester `history`.
- **Symptom:** With an origin that drops packets and a mirror without the files, 12 pipelined requests got their 503 after 32 to over 150 s, instead of 31 to 42 s.
- **Cause:** 9d31f0b took a lack of any bytes for a slow downlink, and sent no request for a client's later files. Only a request's result ends a download.
- **Fix:** The scheduler change of 9d31f0b is reverted.
- **Cost:** `retest-slow-downlink-starves-awaited-package` loses its partial fix.
- **Failed attempts:** Suspending the rule for 45 s after a failure at the origin passed this script, but does not address `desktop-mirror-pause-serializes-upgrade`.
- **Test:** `e2e/scenarios/history-hung-origin-fails-files-in-series.py`, `TestDownloadsOfOneClientFailConcurrently`.
