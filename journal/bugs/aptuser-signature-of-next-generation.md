# apt got the next generation's `Release.gpg`

- **Found by:** the model tester `aptuser`.
- **Symptom:** A publish between the two requests failed `apt update` with a bad signature. By the code, a peer that stopped between them had the same effect through the mirror.
- **Cause:** `Release` and `Release.gpg` were separate requests for the newest generation.
- **Fix:** The response with `Release` carries its signature, and the method answers the second request from memory.
- **Test:** `e2e/scenarios/apt/signature-matches-release-generation.py`
