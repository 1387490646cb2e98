# A restored origin's withdrawal missed the mirrors

- **Found by:** the model testers `publish` and `operator`.
- **Symptom:** `withdraw` exited 0, and a peer that reached only mirrors served the file. The removal of the last mirror did not reach the archive either.
- **Cause:** The origin wrote the roster to the archive only if its own publish log had the current generation, and a backup of three files has no log.
- **Fix:** The origin writes the roster beside the archive's own head. The roster carries the archive's path, encrypted with a key from the signing key, so the trackers return it to a restored origin. A warning was tried first, and left the peers uninformed. It remains for an origin that cannot know the path: one that was rebuilt with a new key and has not published, or whose backup precedes the first publish while no server answers.
- **Test:** `e2e/scenarios/publish/withdrawal-is-exported-to-mirrors.py`, `e2e/scenarios/recovery/restored-origin-withdrawal-reaches-mirrors.py`, `TestArchiveGetsTheRemovalOfTheLastMirrorAndNeverShowsItsPath`.
