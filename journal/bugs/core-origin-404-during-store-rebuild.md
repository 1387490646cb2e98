# A recovering origin answered 404 for files that it had

- **Found by:** the model tester `core`.
- **Symptom:** While it rebuilt `store.db`, the origin denied each file that it had not yet hashed. It did the same for every path while its catalog was empty or behind.
- **Cause:** `serveFile` took a missing record for a missing file.
- **Fix:** A miss gets 503 while the store is rebuilt, while the catalog is behind the signed state, and, for an immutable path, while a retired list is not applied.
- **Test:** `e2e/scenarios/recovery/origin-sends-no-404-during-store-rebuild.py`
