# A prepared delta was published after it had rotted

- **Found by:** an earlier lead, which the model fixer `signer` reproduced.
- **Symptom:** A result of `prepare-deltas` with two changed bytes was published under its new hash, so no later check could find the defect.
- **Cause:** The worker verified the delta, and nothing protected the file for the up to 7 days until its publish.
- **Fix:** Each built delta has a checksum file, which is compared with the hash of the imported bytes. A corrupt result counts as a failed build, and follows as a late delta.
- **Cost:** One more durable write for each delta. A result that 0.2.0 left has no checksum, and is published as it is.
- **Test:** `e2e/scenarios/delta/corrupt-prepared-delta-is-not-published.py`.
