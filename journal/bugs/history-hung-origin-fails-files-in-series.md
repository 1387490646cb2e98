# A hung origin failed a client's files in series

- **Found by:** the model tester `history`.
- **Symptom:** With an origin that drops packets and a mirror without the files, 12 pipelined requests got their 503 after 32 to over 150 s, instead of 31 to 42 s. If the mirror drops packets too, each file took 41 s, and 20 s with 0.2.0.
- **Cause:** 9d31f0b took a lack of any bytes for a slow downlink, and sent no request for a client's later files. Only a request's result ends a download. With a hung mirror, unanswered requests also fill the window.
- **Fix:** The scheduler change of 9d31f0b is reverted. A download that fails at the mirrors and the origin also ends the queued ones without another source (`endUnreachableDownloads`).
- **Cost:** `retest-slow-downlink-starves-awaited-package` loses its partial fix. An outage of about 30 s that drops packets fails every such download, as one that refuses connections does. With the origin stopped, a mirror pause of 33 s failed all 30 queued files after 31 s, where a3fc0b3 failed one.
- **Failed attempts:** Suspending the rule for 45 s after a failure at the origin passed this script, but does not address `desktop-mirror-pause-serializes-upgrade`.
- **Test:** `e2e/scenarios/transfer/hung-origin-fails-files-together.py` (also `--hung-mirror`), `TestDownloadsOfOneClientFailConcurrently`, `TestQueuedDownloadsFailOnlyIfNoServerAnswers`.
