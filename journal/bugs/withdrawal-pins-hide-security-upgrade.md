# The pins of a withdrawal hid a security upgrade

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** `unattended-upgrade` exited 0 without the version of the security suite, because a later one in another suite was withdrawn.
- **Cause:** The pins excluded every other version.
- **Fix:** The hook writes no pins if one would hide an upgrade from an index that lacks the candidate. `apt upgrade` then fails with the reason, as in 0.3.0.
- **Open:** With `--security`, the withdrawn version is not apt's default candidate, so the hook does not see it. Not tried: it cannot know which suites a frontend allows, and so cannot check such a pin for removals.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-keeps-security-upgrades.py`
