# A damaged export of 0.2.0 goes back after a restore

- **Found by:** the model tester `catchup`.
- **Symptom:** The export shows the generation of the restored state directory. Its later packages move to `.pkgswarm-preserved-export`.
- **Cause:** Such a tree lacks `.pkgswarm/export-swarm`, so only its signed state names its swarm. With an invalid state it counts as another swarm's tree, which must be replaced.
- **Open:** No fix was tried.
- **Test:** `e2e/scenarios/catchup-damaged-released-export-goes-back.py`, an expected failure.
