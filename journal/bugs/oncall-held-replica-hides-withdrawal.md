# A held replica hides withdrawals after a key rotation

- **Found by:** the model tester `oncall`.
- **Symptom:** The replica deleted a withdrawn file, but a peer that reached only its web server kept serving a stored copy.
- **Cause:** `.pkgswarm/state` has one certificate for the head and the roster. Only the previous key signed the held head, and only the new key signed the new roster.
- **Fix:** Once a later key has changed the withdrawals, the export shows that key's certificate and roster without a head. `.pkgswarm/export-head` keeps the state with the exported head, for the replica alone. The mirror protocol is unchanged, so earlier releases learn the withdrawal too.
- **Cost:** Until the replica exports a head of the new key, the mirror confirms no generation. A peer that reaches only this mirror then refuses `InRelease`, so that apt uses the mirror, and uploads nothing after a restart. Other roster changes alone do not justify that, and stay hidden.
- **Test:** `e2e/scenarios/export/held-export-shows-withdrawal.py`, `e2e/scenarios/withdrawal/held-export-follows-rotated-roster.py`.
