# A roster command exited 1 and took effect

- **Found by:** the model testers, by reading.
- **Symptom:** With a storage error at the origin, the change applied, and a repeated `--undo` failed too.
- **Cause:** The error ended the command after the roster had become visible.
- **Fix:** Without a tracker, the origin writes the roster before it adopts it, so a failure has no effect. With one, a storage error is a warning and the tracker stores the change. An undo of a hash that is not withdrawn only warns.
- **Test:** `TestRosterChangeWithoutADiskSucceedsOnlyIfATrackerStoresIt`.
