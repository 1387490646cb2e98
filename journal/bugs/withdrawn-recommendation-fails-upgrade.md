# A withdrawn recommendation fails the whole upgrade

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** `apt upgrade` exits 100 with the reason, as in 0.3.0.
- **Cause:** The plan with `NAME-` keeps no package back, so nothing is pinned.
- **Open:** Not tried. A pin on the new package would make apt select another alternative, and would hide the reason from `apt install NAME`.
- **Test:** `e2e/scenarios/withdrawal/withdrawn-recommendation-keeps-other-upgrades.py`
