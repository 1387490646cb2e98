# The roster could claim an unverified source

- **Found by:** the model tester `boundary`.
- **Symptom:** The swarm's key ran an unsigned `postinst` as root, through an unrelated `trusted=yes` repository.
- **Cause:** `join` took every mirror of the roster for the archive, and the method gave apt the peer's release file unverified.
- **Fix:** Enabling skips such sources, and the method delivers an unsigned file only for `Named-URLs`.
- **Cost:** The owner of an unsigned source must name it again after the upgrade.
- **Test:** `e2e/scenarios/apt/roster-cannot-claim-other-source.py`
