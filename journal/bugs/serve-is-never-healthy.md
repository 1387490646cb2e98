# A healthy `serve` always had the verdict "warning"

- **Found by:** a model-run [independent check](../independent-checks.md#serve-join-and-the-report).
- **Symptom:** After the guide's two commands, `report` and the page led with a warning, and `doctor` asked for two replicas. A real warning changed nothing in the verdict.
- **Cause:** The check of copies assumed that only the origin has the files.
- **Fix:** An origin with an upstream and no replica passes that check.
- **Test:** `serve/generation-matches-upstream.py`, whose control also failed.
