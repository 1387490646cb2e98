# Removing an unpacked upgrade left the peer running and apt configured

- **Found by:** the model tester `steward`; the model fixer `powercut` found the running units.
- **Symptom:** After `dpkg --unpack` and `dpkg --remove`, `00-pkgswarm` and `pkgswarm-methods` remained, and no unit was stopped.
- **Cause:** dpkg does not run `prerm` for a package that is not configured.
- **Fix:** `postrm remove` saves and deletes the settings if they still exist, and stops the units.
- **Remaining:** If the earlier version was 0.1.0, its rewritten sources stay, because only the binary can restore them.
- **Test:** `e2e/scenarios/packaging/unpacked-upgrade-is-removable.py`, with a fake `systemctl`.
