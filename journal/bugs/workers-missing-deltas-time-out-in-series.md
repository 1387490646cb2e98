# Missing deltas timed out in series

- **Found by:** a model, as a lead. The model fixer `workers` reproduced it.
- **Symptom:** With `--deltas always` and the origin down, the last of 12 pipelined packages started to download after 103 s (D8). The apt method was affected only by a hung origin: 87 s for 8 packages.
- **Cause:** The window of 8 MiB admitted two or three deltas, and each group took 20 s to fail.
- **Fix:** After a failed download of a delta, a prefetch and `--deltas always` request the rest of the queue outside the window. The last of 9 downloads starts after 41 s instead of 83 s. For a client with `auto`, the window still applies; on a fast link it requested no delta, and a slow link was not tried.
- **Test:** `e2e/scenarios/delta/missing-deltas-time-out-together.py`, `TestDeltaFailureLiftsTheWindowUnlessTimeIsMinimized`
- **Cost:** After one such failure, the available deltas of that upgrade arrive in no particular order, so the processor can be idle for longer.
