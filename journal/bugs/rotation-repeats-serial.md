# Two rotations within one second had one certificate serial

- **Found by:** the model developer `roster`, in one run of a new scenario's control.
- **Symptom:** After a restore between them, a peer kept the first key and served its old release file.
- **Cause:** The serial is the Unix second, and a node ignores another key under the serial that it has.
- **Fix:** `rotate-key` waits until the clock has passed the serial, for at most 1 s.
- **Test:** `TestRotationsFromOneBackupHaveAscendingSerials`.
