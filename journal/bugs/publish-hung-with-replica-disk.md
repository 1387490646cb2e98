# A publish never ended beside a replica's hung disk

- **Found by:** the model tester `core`.
- **Symptom:** With a required replica's file system frozen, `publish` still ran after 60 s, and `status` called the replica complete.
- **Cause:** Any request that waited for the disk counted as progress, and only the store's operations were timed, not those of the pins.
- **Fix:** The replica reports `writing` only while disk operations complete, and fails its status after 15 s without one. The publish fails after 21 s.
- **Cost:** A large list of pins takes one transaction for each 16,384.
- **Test:** `publish-fails-promptly-with-hung-replica-disk.py`.
