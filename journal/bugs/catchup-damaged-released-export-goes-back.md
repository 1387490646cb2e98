# A damaged export of 0.2.0 goes back after a restore

- **Found by:** the model tester `catchup`.
- **Symptom:** The export shows the generation of the restored state directory. Its later packages move to `.pkgswarm-preserved-export`.
- **Cause:** Such a tree lacks `.pkgswarm/export-swarm`, so only its signed state names its swarm. With an invalid state it counts as another swarm's tree, which must be replaced.
- **Fix:** A tree counts as another swarm's only if its state is well-formed, and neither the certificate nor the roster is signed for this swarm.
- **Cost:** Another swarm's tree of 0.2.0 without a well-formed state stays until the operator deletes it, or this swarm reaches its generation.
- **Open:** If the certificate's key is damaged and the peer's own state has an earlier key, nothing can verify a signature. A state does not name its swarm, so the tree then looks like a foreign one.
- **Test:** `e2e/scenarios/catchup-damaged-released-export-goes-back.py`; `--signing-key` is an expected failure. `TestDamagedStateIsNotForeign`.
