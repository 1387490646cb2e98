# A reinstallation left apt without the peer

- **Found by:** the model tester `admin`.
- **Symptom:** After `dpkg --remove` and a new installation, apt ignored the peer's hold and withdrawals.
- **Cause:** `prerm` disabled apt, and `postinst` took the installation for an upgrade.
- **Fix:** `prerm` saves apt's settings, and `postinst` enables apt with them.
- **Test:** `e2e/scenarios/packaging/reinstallation-enables-apt.py`
