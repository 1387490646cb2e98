# A distant mirror served one file at a time

- **Found by:** one failure of `upgrade-stays-parallel-after-mirror-pause.py` on a loaded host.
- **Symptom:** 24 of 100 small packages arrived in 30 s, from a mirror with a latency of 1.2 s.
- **Cause:** Each request took over 1 s, so the servers counted as slow. Once the origin had been asked too, `wouldDelayEarlierFile` allowed one request at a time, which kept the rate low enough for that rule.
- **Fix:** c3328bf3 measures the latency of a request that is alone, and no longer counts it as slowness. The first serial request therefore ends the rule.
- **Cost:** None beyond that commit's.
- **Test:** `TestRequestsToADistantMirrorStayParallelAfterAnOutageOfAnyLength`, in virtual time. Without the report of the latency, it gets 23 to 25 files.
