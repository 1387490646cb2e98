# `publish --keyring` accepted a signature that is older than the key's self-signature

- **Found by:** a model tester.
- **Symptom:** After the owner extended the key, apt 3 rejected the published suite.
- **Cause:** sqv evaluates a key at the time of the signature, and gpg exports only the newest self-signature.
- **Fix:** The key and its primary key each need a self-signature that is not later than the signature.
- **Cost:** None.
- **Test:** `publish/keyring-refuses-signature-older-than-self-signature.py`.
