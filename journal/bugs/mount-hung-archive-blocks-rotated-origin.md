# A hung archive blocks the first start after a key rotation

- **Found by:** the model tester `mount`.
- **Symptom:** The origin served nothing and took no command.
- **Cause:** `inheritPreviousState` read the archive's state without the stall timeout.
- **Failed attempt:** d9dea5e counted the archive as unmounted after 10 s. The model tester `unlink` showed that a rotation after a joint restore then missed an acknowledged head that only the archive had. Waiting is the lesser bug, so that change is undone.
- **Test:** `e2e/scenarios/publish/rotated-origin-serves-despite-hung-archive.py` is expected to fail.
