# An outage of the origin failed an upgrade behind a lagging mirror (partly open)

- **Found by:** the model tester `desktop`. 0.2.0 has the bug too.
- **Symptom:** The upgrade fails with 404, where stock apt installs its mirror's earlier version (G1).
- **Cause:** The peer served a generation once it had its indexes. If the origin then stops, nobody may have a new package, and apt never returns to earlier lists.
- **Fix:** Before the peer first serves a generation to apt, it checks that the origin answers or a mirror has the head. If only lagging
  mirrors answer, apt takes its mirror's release file. The cost is one request to the origin for each peer and generation, and that
  apt stays with its mirror during such an outage even if peers have every package.
- **Open:** The origin stops after the update. The package then exists nowhere, so only lists that are never ahead of apt's mirror would
  prevent the failure. Mirrors without `.pkgswarm/` do not count as lagging.
- **Test:** `e2e/scenarios/apt/upgrade-survives-origin-outage.py`; `--after-update` is an expected failure.
