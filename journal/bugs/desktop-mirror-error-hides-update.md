# One 503 of the mirror hid an update

- **Found by:** the model tester `desktop`.
- **Symptom:** With the swarm behind apt's mirror, `apt-get update` exited 0 with old lists. Stock apt repeated the request and saw the update.
- **Cause:** A failed comparison of the release files counted as "the mirror is not ahead".
- **Fix:** The comparison repeats a transient failure `Acquire::Retries` times, with apt's default delays.
- **Cost:** While the mirror is down, a comparison takes 7 s, as stock apt's failure does.
- **Test:** `e2e/scenarios/apt/mirror-error-shows-update.py`
