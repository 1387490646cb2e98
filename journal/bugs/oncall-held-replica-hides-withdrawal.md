# A held replica hides withdrawals after a key rotation

- **Found by:** the model tester `oncall`.
- **Symptom:** The replica deleted a withdrawn file, but a peer that reached only its web server kept serving a stored copy.
- **Cause:** `.pkgswarm/state` has one certificate for the head and the roster. Only the previous key signed the held head, and only the new key signed the new roster.
- **Open:** No fix was tried. A state without a head would hide the held generation from the mirror's peers, and the newest head would name files that the export lacks. A second exported file changes the mirror protocol. `unhold` lets the export follow the new key.
- **Test:** `e2e/scenarios/oncall-held-replica-hides-withdrawal.py`, an expected failure.
