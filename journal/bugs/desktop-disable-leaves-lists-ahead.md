# After `apt disable`, apt's lists stayed ahead of its mirror

- **Found by:** the model tester `desktop`.
- **Symptom:** `apt update` exited 0, and the upgrade failed with 404 until the mirror had synchronized.
- **Cause:** apt ignores a release file with an earlier `Date` than its stored one, and only the method falls back to the origin.
- **Fix:** Unless the mirror is known to be current, `apt disable` sets the stored file's `Date` to 1970; `apt enable` reverts that.
  Deleting the lists would fail the next installation, and deleting only the release file would leave them unauthenticated.
- **Cost:** One request to the mirror for each suite, for up to 3 s in all. The next update accepts a signed release file of any earlier date,
  as on a new machine. Until then, the stored copy's signature is invalid.
- **Open:** Until the next update, the lists name packages that the mirror lacks. The command runs no update, because `prerm` calls it
  inside a running apt. If the binary is deleted without `apt disable`, the lists stay ahead.
- **Test:** `e2e/scenarios/desktop-disable-leaves-lists-ahead.py`; `--no-update` and `--deleted-binary` are expected failures.
