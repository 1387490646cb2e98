# Another user's file stalled root's apt

- **Found by:** the model tester `boundary`.
- **Symptom:** A FIFO as the peer's `apt-overrides.json`, or beside a local package, hung `apt-get`. By the code, the method followed `_apt`'s symbolic links when apt's sandbox was off.
- **Cause:** Those files were opened like root's own.
- **Fix:** The package `foreignfile` opens them without following a link or blocking, and checks the type and the size. The record beside a package no longer exists.
- **Cost:** One `fstat` for each file.
- **Tests:** `e2e/scenarios/apt/foreign-fifo-does-not-stall-apt.py`; `TestOnlyRegularFileWithinLimitIsAccessed`.
