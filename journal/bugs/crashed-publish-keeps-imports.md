# The imports of a crashed publish took the space of the next one

- **Found by:** a model developer, by reading.
- **Symptom:** They stayed until the next attempt had ended.
- **Cause:** No collection ran between a start and the first publish.
- **Fix:** The first publish after a start collects before it imports.
- **Test:** `TestImportsOfACrashedPublishAreDeletedBeforeTheNextImport`
