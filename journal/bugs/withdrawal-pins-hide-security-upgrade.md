# The pins of a withdrawal hid a security upgrade

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** `unattended-upgrade` exited 0 without the version of the security suite, because a later one in another suite was withdrawn.
- **Cause:** The pins excluded every other version.
- **Fix:** The hook writes no pins if one would hide an upgrade from an index that lacks the candidate. `apt upgrade` then fails with the reason, as in 0.3.0.
- **Second fix:** A withdrawn upgrade that is not the candidate is excluded too (`--security`). That changes no candidate, so it removes nothing.
- **Third fix:** On Debian 12's real lists, 2 of 10 sampled upgrades got no pins, because a point release had an earlier one. Other suites no longer count against a candidate from a security suite (`--security-candidate`).
- **Open:** `--apt`. Pins apply to every frontend, so they either hide the security upgrade or make `apt upgrade` select another version.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-keeps-security-upgrades.py`
