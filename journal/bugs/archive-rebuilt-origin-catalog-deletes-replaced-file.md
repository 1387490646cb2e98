# An origin with a rebuilt catalog deleted replaced files

- **Found by:** the model tester `archive`.
- **Symptom:** A held peer got 404 for an installer image that was replaced one generation earlier.
- **Cause:** A retired list omits the paths that have a live entry, so the rebuilt catalog did not refer to the content.
- **Fix:** As a peer does, the origin keeps the blobs that may predate its catalog until the retention has passed. It still deletes the imports of its own failed publishes.
- **Cost:** After a rebuild, earlier garbage and the imports of a publish that a crash interrupted stay for up to one retention.
- **Test:** `e2e/scenarios/recovery/rebuilt-origin-catalog-keeps-replaced-file.py`
