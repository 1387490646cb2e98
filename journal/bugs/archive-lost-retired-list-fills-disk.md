# A lost retired list stopped the collection, and blocked publishes

- **Found by:** the model developer `publish`, from a lead of the model tester `archive`.
- **Symptom:** If no node had a retired list, the imports of a failed publish filled the disk for good. Even with room, a publish that did not change the list's section failed with `no tracker majority`. The full-disk error named `min-free-space`, which only a peer has.
- **Cause:** The origin skipped the whole collection. The next head reused the unchanged section, and a tracker commits no head without its objects.
- **Fix:** The collection deletes what this process imported and did not publish. A section with a lost object is written again, also for an unchanged archive. The error names the setting only if it is set.
- **Cost:** One generation, in which peers fetch that section's snapshot. Expired files still stay until the lost list expires, because it may name them.
- **Test:** `e2e/scenarios/recovery/lost-retired-list-does-not-fill-disk.py` (also `--unchanged`)
