# A new file with many downloaders ignored idle mirrors

- **Found by:** the search for an expected failure of the speed floor, in the simulator.
- **Symptom:** Nine clients with uplinks of 2 Mbit/s asked at once for 12 MB that no peer had, beside an idle mirror of 1 Gbit/s. The longest wait was 44 s,
  against 5.6 s with f16bded and about 1 s with the mirror alone. Seven clients took 2 s.
- **Cause:** A common file without a holder got spare capacity only from the supplement level, which a steady transfer among the downloaders never reaches.
  That rule also overrode the schedule of late waits, so the wait was the file's size divided by one uplink.
- **Fix:** The rule no longer applies to a file that follows the schedule. The wait is 5.8 s, and servers send 106 MB instead of 22 (f16bded: 107).
- **Cost:** Simulated means. `storm` with 150 peers, seeds 8610 to 8621: p99 23.1 → 23.0 s, and 81.5 → 82.9 server MB. `production-storm` with 80 peers,
  seeds 8601 to 8604: 50.8 → 50.5 s, and 329 → 330 MB. `production-day`, `production-installs` and `ephemeral-installs` did not change on three seeds each.
- **Limit:** Such a file still has the longer floor of a common one, which is a [known issue](../../README.md#known-issues).
- **Test:** `TestFileWithoutHolderAndWithManyDownloadersUsesIdleMirrors`.
