# A rebuilt origin did not know its late deltas

- **Found by:** the model tester `core`.
- **Symptom:** The replicas kept serving the delta of a withdrawn package. In the other order, the delta stayed withdrawn after `--undo`.
- **Cause:** Only the builder's results linked a late delta to its package.
- **Fix:** The origin also asks the trackers, which keep a result after its replacement. If all of them have restarted too, or run 0.3.0, the link is lost; a publish then names the hashes to undo.
- **Cost:** The withdrawal of a package with a pending entry takes one more round trip, and 1 s if a tracker is silent.
- **Test:** `delta/rebuilt-origin-withdraws-late-delta.py`, `delta/rebuilt-origin-undoes-withdrawal-of-delta.py`.
