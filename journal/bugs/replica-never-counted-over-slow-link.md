# A complete replica never counted over a slow link

- **Found by:** the model tester `limits`.
- **Symptom:** At 16 kB/s from the replica, every publish failed while the origin read the same record again and again.
- **Cause:** Only the bytes that the replica received were progress.
- **Fix:** Both directions count, by [the one definition of progress](../server-progress.md). The publish succeeds after 58 s.
- **Cost:** A `getsockopt` call at the start and the end of each request.
- **Test:** `replica-counts-over-slow-uplink.py`.
