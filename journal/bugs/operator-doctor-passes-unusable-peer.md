# `doctor` passed a peer that apt could not use

- **Found by:** the model tester `operator`.
- **Symptom:** With a read-only store, or after the binary was moved, apt used its mirror and every check was ok.
- **Cause:** The store check looked only at sizes, and the apt check only at apt's settings.
- **Fix:** The status reports a store that accepts no write, and the apt check tests the program that the launcher names.
- **Test:** `e2e/scenarios/cli/doctor-detects-unusable-peer.py`
