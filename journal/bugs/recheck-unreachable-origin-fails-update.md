# An unreachable origin changed the result of apt's mirror

- **Found by:** the model tester `review2`.
- **Symptom:** With the peer and the origin stopped, `apt update` failed on a mirror without by-hash files, or exited 0 although the mirror lacked an index.
- **Cause:** The origin's connection error was reported as transient. The stock method that had failed to connect then also failed the mirror's requests.
- **Fix:** The origin is asked through stock methods of its own, and apt always gets the mirror's result.
- **Test:** `recheck-unreachable-origin-fails-update.py` and `recheck-update-hides-mirror-error.py` in `e2e/scenarios/`
