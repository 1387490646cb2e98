# A stopped origin delayed a package that apt's https mirror had

- **Found by:** the model tester `lookups`.
- **Symptom:** With an https source outside the roster, lagging https mirrors in the roster and a stopped http origin, apt took 20.8 s. 0.2.0 took 1.7 s.
- **Cause:** Since e1dd617, the download waited 20 s for the origin's session before apt could try its mirror.
- **Fix:** Unless the peer is on hold, the apt method gets 504 at the time at which it formerly got 404. It asks its mirror, and returns for the full wait if that fails. Other clients of the same download keep waiting.
- **Cost:** A file that apt's mirror lacks too fails later by the duration of the first request, 1 to about 10 s.
- **Limits:** A mirror list whose first mirror fails still waits 20 s for the stopped origin. As after every 504, the method does not return to the peer if the mirror sends other content.
- **Test:** `e2e/scenarios/transfer/stopped-origin-does-not-delay-https-mirror.py` (also `--deleted`).
