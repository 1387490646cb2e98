# An update behind a redirector mixed two mirrors

- **Found by:** the model tester `client`.
- **Symptom:** `apt update` exited 100.
- **Cause:** The method followed the redirect itself, so apt never learned the mirror of the release file.
- **Fix:** apt gets the redirect if the mirror's file is new and is not the peer's.
- **Cost:** That release file is downloaded twice.
- **Test:** `e2e/scenarios/apt/redirected-update-uses-one-mirror.py`
