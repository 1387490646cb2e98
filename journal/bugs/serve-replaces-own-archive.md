# `serve` replaced an archive that `origin` had published from its state directory

- **Found by:** the model tester `operator2`.
- **Symptom:** After a failed first start, `init` and a publish, the same `serve` command started and unpublished that archive. The same held after a change from `serve` to `origin`.
- **Cause:** The existence of `upstream/` was the only evidence, and it outlived both.
- **Fix:** A failed creation removes its files. A publish of `origin` creates `upstream/replaced`, and `serve` refuses that, as it does the leftover of release 0.3.0.
- **Cost:** To return from `origin` to `serve`, the operator deletes one file.
- **Test:** `serve/failed-serve-does-not-replace-later-swarm.py`.
