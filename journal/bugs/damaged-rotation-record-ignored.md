# A damaged record of the last rotation was ignored

- **Found by:** the model tester `operator`.
- **Symptom:** `rotate-key` printed nothing, and the next generation was below an acknowledged one.
- **Cause:** The read's error was discarded.
- **Fix:** `rotate-key` fails before it changes anything, and says how to replace the record. A record of another swarm is still ignored.
- **Cost:** The operator needs one more command before such a revocation.
- **Test:** `truncated-rotation-record-is-reported.py`.
