# After `apt disable`, apt's lists stayed ahead of its mirror

- **Found by:** the model tester `desktop`.
- **Symptom:** `apt update` exited 0, and the upgrade failed with 404 until the mirror had synchronized.
- **Cause:** apt ignores a release file with an earlier `Date` than its stored one, and only the method falls back to the origin.
- **Failed attempt:** `apt disable` set the stored file's `Date` to 1970 unless the mirror was known to be current. The script passed,
  but the stored signature became invalid, and the next update accepted a signed release file of any age. That loss of apt's
  rollback protection is worse than a failure that ends when the mirror synchronizes, so the change was reverted.
- **Rejected:** Deleting the lists has the same cost, and fails the next installation. Deleting only the release file leaves them unauthenticated.
- **Open.** `e2e/scenarios/apt/disable-leaves-usable-lists.py` is an expected failure.
