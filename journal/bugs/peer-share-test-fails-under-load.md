# The peer share of an apt upgrade fell below 90% in some test runs

- **Found by:** a full test run.
- **Symptom:** In `TestAptUpgradesOverThreeGenerationsAndPeersTradeAcrossThem`, the second machine took 2.9 of 4.8 MB from the mirror. With the race detector and a loaded host, at least 4 of about 185 runs failed.
- **Cause:** A trace of a failed run showed one answer that took 120 ms, while the receiver started 40 downloads. The holder's pacer took that for a queue and fell to 140 kB/s. The downloads were then predicted to be late, and the tracker granted supplements. Both are the documented reactions to a congested uplink.
- **Fix:** The test needs idle processors, so CI runs it alone, with `-idle-host` and its unchanged limit. That form passed 100 of 100 runs on a loaded host. With the race detector it runs as in 0.2.0, where the second machine has no server.
- **Same symptom:** `TestSharingOffDownloadsFromPeersAndUploadsNothing` got 47% instead of 50% from its holder once on an overloaded host, and was not traced. It runs unchanged in that stage too. Its variant without servers keeps the race detector.
