# A replica could add generations to an intact origin's history

- **Found by:** the model tester `core2`.
- **Symptom:** `generations` listed 100 invented publishes.
- **Cause:** Every origin merged a replica's whole log.
- **Fix:** It takes only the generations up to the head that [another origin may have published](rebuilt-origin-dropped-history.md).
- **Cost:** None.
- **Test:** `replica-cannot-add-to-publish-history.py`.
