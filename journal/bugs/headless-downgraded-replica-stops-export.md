# After a downgrade, a held replica cannot update an export whose state has no head

- **Found by:** the model tester `headless`.
- **Symptom:** Until `unhold`, 0.2.0 reports `exported_generation` 0, an undone file does not return, and the exported roster is frozen (O6, R9, R1). In one run with a state restore as well, it dropped a retired package.
- **Cause:** A regression of the fix in `oncall-held-replica-hides-withdrawal.md`. 0.2.0 reads the head only from `.pkgswarm/state`.
- **Open:** No fix was implemented. Peers of 0.2.0 read their withdrawals from the same file, which has room for one certificate. The earlier fix stays, because a withdrawn file that is still served is worse.
- **Test:** `e2e/scenarios/export/export-continues-after-downgrade.py` is an expected failure.
