# A replica could add generations to an intact origin's history

- **Found by:** the model tester `core2`.
- **Symptom:** `generations` listed 100 invented publishes.
- **Cause:** Every origin merged a replica's whole log.
- **Fix:** It takes only the generations between its own last publish and the head.
- **Cost:** None.
- **Test:** `replica-cannot-add-to-publish-history.py`.
