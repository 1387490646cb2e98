# One damaged file of a dropped suite blocked every other suite

- **Found by:** the model tester `operator2`; a model-run review found the search of the error text.
- **Symptom:** Each publish failed with "link ... no such file".
- **Cause:** Only the upstream could replace a removed object. A damaged one was found by searching the error's text for each path.
- **Fix:** Objects come from the origin's store first. The publish returns `archive.MismatchError`, which has the path.
- **Cost:** None.
- **Test:** `serve/serve-advances-beside-damaged-suite.py` and `serve/interrupted-download-resumes.py`.
