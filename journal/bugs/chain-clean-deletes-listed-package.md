# `clean` deletes a retired package that an apt's older lists name

- **Found by:** the model tester `chain`.
- **Symptom:** After a second apt had refreshed through the same peer, `clean` deleted the first one's candidate. Its download failed while the origin was down.
- **Cause:** The peer protects one generation, the last that it served to any client.
- **Open:** No fix was tried. The peer cannot read the lists of containers and LAN clients, and keeping every generation that it has served would leave `clean` nothing to delete. The help names the limit.
- **Test:** `e2e/scenarios/store/clean-keeps-listed-package.py`, an expected failure.
