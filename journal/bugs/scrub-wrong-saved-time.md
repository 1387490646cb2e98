# A wrong saved time postponed the scrub, or repeated it without end

- **Found by:** the model tester `scrub`, from reading the code.
- **Symptom:** A time up to a day in the future postponed the scrub by up to 48 h. By reading only: on a file system that clamps modification times, each pass was due at once.
- **Cause:** The schedule used the absolute age of the file, and read back the time that it had just saved.
- **Fix:** A time over a minute in the future starts a pass. A process ignores the modification time that its own save has left, and uses its deadline.
- **Cost:** One more pass after the clock is set back. A file system that clamps times gets a pass at each start.
- **Test:** `TestScrubTimeInTheFutureDoesNotDelayTheScrub` in `internal/origin`, and `TestClampedModificationTimeDoesNotChangeTheSchedule` in `internal/storage/scrub`.
