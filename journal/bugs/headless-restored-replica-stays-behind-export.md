# A restored replica does not catch up from an export whose state has no head

- **Found by:** the model tester `headless`.
- **Symptom:** Until a server answers, the replica shows the backup's generation (E6). The tree stays intact, and the withdrawn file stays out.
- **Cause:** A regression of the fix in `oncall-held-replica-hides-withdrawal.md`. The replica adopts `.pkgswarm/state`, whose later certificate invalidates the head in `.pkgswarm/export-head`.
- **Open:** No fix was implemented. The only head in the tree is signed by a replaced, possibly stolen key, and no peer may switch to such a head. The earlier fix stays, because a withdrawn file that is still served is worse.
- **Test:** `e2e/scenarios/export/restored-peer-catches-up-with-export.py` is an expected failure.
