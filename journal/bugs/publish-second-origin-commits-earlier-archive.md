# An origin replaced a later generation with an earlier state of the archive

- **Found by:** the model tester `publish`.
- **Symptom:** With two origins and one archive, peers served older content after newer.
- **Cause:** After a conflict, a publish committed its first reading of the archive as a child of the other origin's generation.
- **Fix:** A publish reads the archive again whenever its parent generation has changed.
- **Test:** `e2e/scenarios/publish/second-origin-commits-no-earlier-archive.py`
