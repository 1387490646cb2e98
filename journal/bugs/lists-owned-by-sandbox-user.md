# apt's lists were writable by `_apt`

- **Found by:** the model tester `client`.
- **Symptom:** Every update left the lists owned by `_apt`, which could then make root install an unsigned package. With
  umask 027 they were unreadable, and apt 3 failed with two sources for one mirror.
- **Cause:** The method wrote the uncompressed index under the list's own name. apt then verified it in place, and never
  set its owner or mode.
- **Fix:** The method uses another name, so apt copies the file. `apt enable`, `apt disable` and the method replace
  existing lists with verified copies, or delete them, and delete apt's caches.
- **Cost:** One more copy of each changed index.
- **Test:** `e2e/scenarios/apt/lists-are-owned-by-root.py`,
  `e2e/scenarios/apt/lists-are-readable-with-any-umask.py`, `e2e/scenarios/apt/update-works-with-two-sources.py`,
  `TestListsOfTheSandboxUserAreRepairedOrDeleted`.
