# A restored origin withdrew the old content of a path

- **Found by:** the model tester `rotation`, from reading.
- **Symptom:** `withdraw PATH` succeeded, and the current content stayed available.
- **Cause:** The path was resolved in a catalog that was behind the newest head.
- **Fix:** For a path other than a binary package's, the command waits 3 s for the catalog, and then asks for the hash. An origin that reaches no newer head cannot know that it is behind, and warns that the change is unconfirmed.
- **Test:** `TestOutdatedCatalogResolvesOnlyThePathOfAPackage`.
