# A failed publish replaced a later acknowledged one

- **Found by:** the model tester `publish`.
- **Symptom:** One voter kept the head of a failed commit. After the rolled-back archive had been acknowledged as unchanged, that voter released the failed head, whose files were deleted.
- **Cause:** A recovery ended after reading a majority, although a higher ballot was reserved.
- **Fix:** Before an unchanged archive is acknowledged or a failed commit's files are collected, the origin commits the current head again under a new ballot. That uses one more generation number.
- **Test:** `e2e/scenarios/publish/failed-publish-never-overrides-later-one.py`, `TestFencedCommitIsNeverReleased`
