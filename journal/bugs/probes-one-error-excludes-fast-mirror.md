# One error excluded the fast mirror for a whole file

- **Found by:** the model tester `probes`.
- **Symptom:** Without an origin or piece hash lists, a package of 6 MB stayed on a mirror that sent 4 kB/s. The fast mirror had answered one 502, or one 404 before it synchronized.
- **Cause:** The last candidate of a fetch had no rate target, and a 404 ended the probes.
- **Fix:** [Hedged transfers](probes-late-slowdown-keeps-plain-mirror.md) ask the other mirrors after each slow 10 s, whatever they answered before.
- **Cost:** One request in 10 s to each other mirror for such a file.
- **Test:** `e2e/scenarios/transfer/one-error-keeps-fast-mirror.py` (also `--lagging`), `TestSlowTransfersInEverySlotYieldToARecoveredMirror`.
