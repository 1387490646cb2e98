# An outage of the origin failed an upgrade behind a lagging mirror

- **Found by:** the model tester `desktop`. 0.2.0 has the bug too.
- **Symptom:** The upgrade fails with 404, where stock apt installs its mirror's earlier version (G1).
- **Cause:** The peer serves a generation once it has its indexes. If the origin then stops, nobody may have a new package, and apt never returns to earlier lists.
- **Rejected, not tried:** Refusing a new release file while the origin is unreachable and no mirror has its head. It would also refuse generations that
  the peers have whole, and would not help if the origin stops after the update.
- **Open.** `e2e/scenarios/desktop-origin-outage-fails-upgrade.py` is an expected failure.
