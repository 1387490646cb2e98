# `serve` refused keys that apt accepts, and accepted an empty keyring

- **Found by:** the model testers `assumptions` and `reports`.
- **Symptom:** A key without Key Flags, a SHA-1 self-signature and a keybox were refused. An empty keyring started the daemon.
- **Cause:** The library requires Key Flags, and the policy was that of `publish --keyring`.
- **Fix:** A primary key without flags may sign. `serve` uses `aptkeyring.EitherApt`. The release's own digest must still be one of SHA-2.
- **Cost:** None.
- **Test:** `serve/serve-accepts-key-that-apt-accepts.py`, `serve/omitted-package-is-reported-and-added.py` and `serve/invalid-settings-change-nothing.py`.
