# An outage counted toward a file's hour

- **Found by:** the model tester `break-serve`, by reading.
- **Symptom:** A file that failed once before a long outage was omitted at once after it.
- **Cause:** The time of the first failure outlasted attempts that requested no file.
- **Fix:** Those attempts do not count. Resetting the time was rejected, because a release would wait forever on an upstream that often fails.
- **Cost:** None.
- **Test:** `TestOutageDoesNotCountTowardTheOmissionDelay`, which covers the arithmetic; no scenario waits an hour.
