# A withdrawn recommendation fails the whole upgrade

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** `apt upgrade` exits 100 with the reason, as in 0.3.0.
- **Cause:** The plan with `NAME-` keeps no package back, so nothing is pinned.
- **Fix:** The package that [would select it](../withdrawn-candidates.md#from-plans-to-relations) stays at its version.
- **Cost:** Its upgrade waits, although a later alternative or `--no-install-recommends` would do.
- **Test:** `e2e/scenarios/withdrawal/withdrawn-recommendation-keeps-other-upgrades.py`
