# A restored origin read the state of only one archive directory

- **Found by:** a model's reading of `openArchive`.
- **Symptom:** The publish log and the roster named different directories, and no tracker ran. The origin signed a roster without a withdrawal that only the second directory had.
- **Cause:** `openArchive` selected the first directory with a state file, although equal generations do not order the two.
- **Fix:** Catching up and completing a rotation merge the states of both.
- **Test:** `TestRestoredOriginMergesTheStatesOfBothArchiveDirectories`
