# The origin kept replacing a healthy mirror

- **Found by:** a model tester, after a run of 20,000 peers had filled the replicas' links beside idle mirrors.
- **Symptom:** After 22 s at an overloaded origin, that sent the other 9.8 MB, and the synchronized mirror none. At a round trip of 2 s, the origin sent 1.8 of 2 MB.
  The fallbacks of one file all went to one content server.
- **Causes and fixes:**

  | Cause | Fix |
  |---|---|
  | Slow requests to the origin counted against the mirrors. | Outside a bypass, only requests to mirrors count. The origin now sends 0.6 to 1.7 MB of the rest. |
  | The round trips of a new connection counted as slowness, and the window ignored the round trip. | A latency of 1 to 2.5 s, measured on an idle link, extends the timeouts by four round trips, and the window likewise. |
  | Origin access, granted because a mirror was silent or failed, lasted until the download ended. | It ends when a mirror delivers a request at 32 KiB/s. With the previous row, the origin sends 0.26 to 0.46 of the 2 MB, and the download takes 29 s instead of 39. |
  | The pool skipped stalled mirrors for a minute, however slow the content servers were. | The scheduler overrules it every 20 s while they are slow. |
  | All peers ranked the content servers alike. | In the fallback of a file that others have or fetch, the rank includes the peer's ID. |
- **Failed:** The first row's fix alone left the long round trip at 1.85 MB. A latency that was measured across a fetch's concurrent requests was sometimes near zero, and failed one run in four.
- **Cost:** A download returns to a mirror that keeps 32 KiB/s, although the origin may be faster. A mirror that delays its first response gains up to 10 s before it is bypassed.
  A slow link beside hanging mirrors pays their short timeout every 20 s.
- **Test:** `internal/transfer/scheduler/serverdeadline_test.go`, `TestRequestThatIgnoresStallsEndsTheBypassOfARecoveredMirror`, `e2e/scenarios/transfer/healthy-mirror-precedes-origin.py`
