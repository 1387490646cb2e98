# Ctrl-C did not stop `rotate-key`, and an interrupted `init` could not be repeated

- **Found by:** the model testers `operator` and `admin`.
- **Symptom:** `rotate-key` exited 0 and replaced the key. `init` answered "already holds a swarm".
- **Cause:** `rotate-key` did not check its context. `init` could not tell its own leftovers from a swarm.
- **Fix:** `rotate-key` checks it before the first write. `init` writes `swarm.toml.incomplete` first and renames it last.
- **Test:** `e2e/scenarios/recovery/interrupted-rotation-keeps-key.py`, `TestInterruptedInitCanBeRepeated`.
