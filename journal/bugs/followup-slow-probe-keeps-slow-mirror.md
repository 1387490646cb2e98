# One failed probe kept a file on a slow mirror

- **Found by:** the model tester `followup`.
- **Symptom:** Without an origin or piece hash lists, a package of 6 MB stayed on a mirror that sent 4 kB/s. The fast mirror had a latency of 3 s, or answered 502 for 7 s.
- **Cause:** 877c125 removed the rate target for the whole file after one probe of at most 2.5 s.
- **Fix:** While another mirror gives no definite answer, the probes repeat after pauses of 5 s, with the normal probe timeout. A success restores the target. Both end once half of the file or 512 KiB has arrived.
- **Cost:** Up to one `HEAD` request in 5 s to each other mirror for such a file.
- **Superseded by:** [hedged transfers](probes-late-slowdown-keeps-plain-mirror.md).
- **Test:** `e2e/scenarios/transfer/slow-probe-does-not-keep-slow-mirror.py` (also `--brief-outage`), `TestSlowMirrorIsReplacedAfterAFailedProbe`.
