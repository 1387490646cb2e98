# `hold` pinned a new peer to generation 0

- **Found by:** the model tester `store`.
- **Symptom:** It exited 0, and the peer never switched.
- **Cause:** An empty head was saved as the held one.
- **Fix:** `hold` fails without a generation.
- **Test:** `e2e/scenarios/withdrawal/hold-works-without-generation.py`
