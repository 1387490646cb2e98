# 404 for a retired file while no tracker answered

- **Found by:** the model tester `network`.
- **Symptom:** While the trackers were paused, a retired package that only another running peer had got 404.
- **Cause:** A holder count of zero meant both "no holder" and "no reply from the tracker".
- **Fix:** Without the tracker's reply the download ends at the same time, but with 503.
- **Cost:** During a tracker outage, a file that nobody has gets 503 too.
- **Test:** `e2e/scenarios/transfer/tracker-outage-causes-no-404.py`, `TestBlobThatNoServerHasEndsAsUnreachableWithoutATrackerReply`.
