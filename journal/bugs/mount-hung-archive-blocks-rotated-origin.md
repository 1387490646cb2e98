# A hung archive blocked the first start after a key rotation

- **Found by:** the model tester `mount`.
- **Symptom:** The origin served nothing and took no command.
- **Cause:** `inheritPreviousState` read the archive's state without the stall timeout.
- **Fix:** After 10 s the archive counts as unmounted. Its withdrawals are merged when it answers.
- **Cost:** As with an unmounted archive, the rotation misses a head or another roster change that only the archive has.
- **Test:** `e2e/scenarios/mount-hung-archive-blocks-rotated-origin.py`.
