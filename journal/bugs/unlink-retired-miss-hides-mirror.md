# One missing retired file hides the others at that mirror

- **Found by:** the model tester `unlink`.
- **Showed as:** 29 retired packages took 17 to 21 s from a slow origin, although idle mirrors had them (G3). 0.2.0 took 40 s.
- **Cause:** A miss applies to all retired files of that mirror for 8 s.
- **Fix:** Recording no miss [caused 25 requests for each file](trickle-retired-files-probe-every-mirror.md). Recording it only after several misses was considered and not tried: it only raises the number of missing files that triggers the bug, and multiplies the probes that `TestMissOfARetiredFileAppliesOnlyToRetiredFiles` limits.
- **Test:** `e2e/scenarios/transfer/retired-miss-keeps-mirror.py` is expected to fail.
