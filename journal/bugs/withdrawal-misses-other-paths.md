# Withdrawals missed SHA-512 archives, `file:` sources and apt's cache

- **Found by:** the model tester `client`.
- **Symptom:** apt installed the withdrawn package.
- **Cause:** Only http requests with an expected SHA-256 hash were checked.
- **Fix:** A hook hashes each package before dpkg runs. The method hashes a download that has no such hash.
- **Cost:** One more read of each package while the roster has a withdrawal.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-applies-to-sha512-only-lists.py`, `e2e/scenarios/withdrawal/withdrawal-applies-to-file-repository.py`.
