# `doctor` passed a copied state directory

- **Found by:** the model tester `outage`.
- **Symptom:** The peer ran from a copy of its state directory. apt installed a withdrawn package from its cache, and `doctor` exited 0.
- **Cause:** `doctor` compared only the gateway keys, which a copy shares. apt read the withdrawals of the previous directory.
- **Fix:** For a local gateway, the `apt` check also fails if apt's `State-Directory` has another `apt-overrides.json` than the peer. It names the `apt enable` command, without which apt still reads the previous directory.
- **Test:** `e2e/scenarios/cli/doctor-detects-copied-state-directory.py`.
