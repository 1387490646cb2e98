# Lists ahead of the mirror still failed upgrades and updates

- **Found by:** the model testers `aptuser` and `ledger`.
- **Symptom:** With a full or stopped peer, apt failed if its lagging mirror redirected, answered 403, had older bytes at an index path, or used https beside an http origin. An archive with only SHA-512 hashes failed with a healthy peer.
- **Cause:** The first fix asked the origin only after a 404, by path, and only with an expected SHA-256.
- **Fix:** Every sign that the mirror lacks the expected content leads to the origin, which is asked by hash. An https source with an http origin takes its release files from its mirror, which costs that mirror's lag.
- **Test:** `aptuser-lagging-mirror-fails-upgrade.py`, `aptuser-index-mismatch-from-lagging-mirror.py` and `ledger-update-fails-behind-lagging-mirror.py` in `e2e/scenarios/`
