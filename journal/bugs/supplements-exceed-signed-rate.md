# Supplements exceeded a mirror's signed rate

- **Found by:** [an independent check](../independent-checks.md#cached-copies-standing-grants-and-late-deltas).
- **Symptom:** Three downloaders of 80 MB, whose only holder uploaded 10 to 200 kB/s, kept a mirror with a signed rate of 1 MB/s at its link's 6 MB/s.
- **Cause:** Supplements were charged to the rate's bucket but never waited for it. The holder's first lease had earned 40 MB of them.
  If the holder had imported the file, the mirror kept its rate. Most bytes with the reason `fallback` came from the origin's session.
- **Fix:** A tracker refuses a supplement while the bucket is overdrawn by over 2 s. With the origin stopped, the mirror's mean over 20 s
  fell from 2.1 to 3.4 MB/s (three runs) to 1.0 and 1.2 MB/s. The fallback stays exempt, because no tracker may block it.
- **Tried:** No overdraft. Concurrent spare grants of three trackers overdraw the bucket too, so that would refuse supplements at random.
- **Cost:** Such a download now takes as long as the rate implies. A refused supplement also gives no origin access, so a rate near zero ends the help of an idle origin for slow holders.
  In six simulated storms of 80 peers with the lowest rate (seeds 0 to 5), the p99 changed by -0.04 to +0.18 s, and the server bytes by 0 to -1.1 MB.
- **Test:** `TestSupplementsKeepTheSignedMirrorRates`.
