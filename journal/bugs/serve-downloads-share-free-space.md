# Two suites passed the space check with room for one

- **Found by:** the model tester `operator2`.
- **Symptom:** Neither was published.
- **Cause:** Each check ignored the other downloads, and the origin's copy of finished ones.
- **Fix:** A suite reserves both until its publish.
- **Cost:** Files that two running downloads share count twice, so the second may wait for the first.
- **Test:** `serve/serve-reserves-space-for-all-downloads.py`.
