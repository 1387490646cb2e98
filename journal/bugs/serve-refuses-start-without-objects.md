# `serve` refused to start without `upstream/objects`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It said that its swarm follows no upstream, after that rebuildable directory was left out of a backup.
- **Cause:** The directory's absence was the sign of a failed first start.
- **Fix:** The sign is now that `upstream` has nothing but the URL.
- **Cost:** None.
- **Test:** `e2e/scenarios/serve/serve-starts-without-its-objects.py`
