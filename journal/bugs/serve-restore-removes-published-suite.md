# A restored `serve` unpublished its other suites

- **Found by:** the model tester `operator` and a model-run review.
- **Symptom:** The first suite that finished its download was published alone.
- **Cause:** The archive was built only from the local records.
- **Fix:** Before each publish, a record that differs from the generation is rebuilt from it ([decision](../following-an-upstream.md)).
- **Cost:** One more synchronization with the trackers for each publish. Other suites wait while a published file is being restored.
- **Test:** `serve/restored-serve-keeps-published-suite.py`.
