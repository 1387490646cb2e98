# An overstated upload rate caused early server requests

- **Found by:** the fault tests with lying peers.
- **Symptom:** A peer asked for a supplement sooner if a neighbor claimed a fast uplink.
- **Cause:** The deadlines follow the reported uplinks. With few neighbors, one report was the median and the upper quartile.
- **Fix:** A report counts as at most the default of 2 Mbit/s, or 5 times the highest rate at which the node itself has sent or received.
- **Cost:** None measurable in simulated `storm`, `production-storm`, `random`, `old-lists` and `departing-installs` (p99 and server bytes within 5%).
- **Not covered:** On a node that has seen fast transfers, a majority of false reports can still shorten the deadlines, as far as honest fast neighbors would.
- **Test:** `TestInflatedUploadRateDoesNotAdvanceTheRequestForServerBytes`, `TestReportedUploadRateCountsOnceTheNodeHasSeenSuchRates`.
