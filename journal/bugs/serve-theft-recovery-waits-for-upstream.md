# `serve` did not replace a thief's generation while the upstream was down or older

- **Found by:** the model tester `operator2`.
- **Symptom:** After `rotate-key --offline --stolen`, peers kept serving the thief's package.
- **Cause:** A publish followed only a successful check of the upstream.
- **Fix:** 2 s after a start or an undo, the records are published unless a suite has published.
- **Cost:** One more publish at a start whose checks take over 2 s. A `serve` that has also lost `upstream/` still needs the upstream.
- **Test:** `serve/serve-recovers-from-theft-without-upstream.py`.
