# A source package missed a named mirror list

- **Found by:** the model tester `client`.
- **Symptom:** `apt-get source` got 404 beside a healthy peer.
- **Cause:** Without `Target-Repo-URI`, a list in `Archive-URLs` was not expanded.
- **Fix:** It is expanded.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/apt/source-package-follows-named-mirror-list.py`
