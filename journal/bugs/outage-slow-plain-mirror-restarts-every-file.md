# The only working mirror restarted every slow file

- **Found by:** the model tester `outage`.
- **Symptom:** Without an origin, two packages from a 22 kB/s mirror without piece hash lists took 67 s instead of 47 s. The other mirror refused connections.
- **Cause:** b70d17d discarded the first 10 s of a staged file before any other mirror was known to have it.
- **Fix:** After 5 s under the rate target, the transfer probes the other mirrors. Unless one confirms the file within 2.5 s, the target is removed.
- **Cost:** One `HEAD` request to each other mirror for such a file. The file stays on the slow mirror unless [a later probe](followup-slow-probe-keeps-slow-mirror.md) succeeds.
- **Superseded by:** [hedged transfers](probes-late-slowdown-keeps-plain-mirror.md).
- **Test:** `e2e/scenarios/transfer/slow-plain-mirror-does-not-restart-every-file.py`, `TestSlowMirrorWithoutAlternativeSendsEachFileOnce`.
