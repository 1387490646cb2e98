# A commit failed while the voters were receiving its index

- **Found by:** the model tester `limits`.
- **Symptom:** At 16 kB/s to each voter, `publish` reported no tracker majority after 15 s.
- **Cause:** The index entered the socket's buffer at once, and the read of the vote timed out while the buffer drained.
- **Fix:** Each read and write of the quorum uses [the one definition of progress](../server-progress.md).
- **Cost:** A timer and a `getsockopt` call for each read and write.
- **Test:** `publish-commits-over-slow-uplink.py`.
