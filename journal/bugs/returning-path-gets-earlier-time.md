# A path that returned could get the time of an earlier version

- **Found by:** the model tester `core`.
- **Symptom:** A mutable path was replaced, removed, and added again with its last content. Its `Last-Modified` was that of the first version, so `If-Range` could join two versions.
- **Cause:** `checkReplacement` kept the file's own time if the content equaled the retired one.
- **Fix:** The time is at least that of the retired entry.
- **Test:** `TestPathThatReturnsKeepsItsModificationTime`
