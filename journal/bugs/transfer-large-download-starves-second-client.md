# One client starved another

- **Found by:** the model testers `transfer` and `delta`.
- **Symptom:** 503 after 100 s for 10 kB.
- **Cause:** Downloads of equal rank had a fixed order, and the first refilled the window.
- **Fix:** They take turns, and a client's first file may exceed the window after 10 s.
- **Test:** `transfer-large-download-starves-second-client.py` and `delta-second-client-starves.py` in `e2e/scenarios/`.
