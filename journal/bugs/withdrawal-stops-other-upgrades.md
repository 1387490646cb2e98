# One withdrawal stopped every upgrade

- **Found by:** the model tester `user`.
- **Symptom:** `unattended-upgrade` and `apt-get upgrade` failed, and installed no other upgrade, while one candidate was withdrawn.
- **Cause:** The version stayed apt's candidate, and apt installs nothing after a failed download.
- **Fix and cost:** Each update [pins the packages that need the file](../withdrawn-candidates.md).
- **Tests:** `e2e/scenarios/withdrawal/withdrawal-keeps-other-upgrades.py`, `withdrawn-candidate-keeps-installed-version.py`.
