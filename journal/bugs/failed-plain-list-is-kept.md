# One failed download turned plain packages off until the list changed

- **Found by:** the model tester `assumptions`.
- **Symptom:** After one 503, later updates did not request `Plain-Hashes`.
- **Cause:** The method gives apt an empty list, which apt keeps while the release file has the same hash.
- **Fix:** The hook before an update deletes empty lists. Passing the failure to apt for its retries was rejected: the method cannot know which attempt is the last, and that one would fail the update.
- **Cost:** One request in each update while no source has the list.
- **Test:** `plain/failed-list-is-requested-again.py`.
