# A first update preferred the peer's unverifiable `Release`

- **Found by:** a model tester.
- **Symptom:** It exited 100 beside a mirror with a valid, earlier one.
- **Cause:** The mirror's `Release` was verified without its `Release.gpg`, so it counted as unsigned.
- **Fix:** The method fetches that signature.
- **Cost:** One request, if a named source has no verified lists and the peer's file does not verify.
- **Test:** `apt/first-update-prefers-verified-detached-release.py`
