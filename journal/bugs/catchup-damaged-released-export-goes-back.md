# A damaged export of 0.2.0 goes back after a restore

- **Found by:** the model tester `catchup`.
- **Symptom:** The export shows the generation of the restored state directory. Its later packages move to `.pkgswarm-preserved-export`.
- **Cause:** Such a tree lacks `.pkgswarm/export-swarm`, so only its signed state names its swarm. With an invalid state it counts as another swarm's tree, which must be replaced.
- **Fix:** A tree counts as another swarm's only if its state is well-formed, and neither the certificate nor the roster is signed for this swarm.
- **Cost:** Another swarm's tree of 0.2.0 without a well-formed state stays until the operator deletes it, or this swarm reaches its generation.
- **Second cause:** If the certificate's key is damaged and the peer's own state has an earlier key, nothing can verify a signature, so the tree still looks foreign.
- **Second fix:** A tree that names no swarm is replaced by a lower generation only if that is the newest one, as a tracker or the origin has confirmed, which no tree of this swarm can exceed. Another swarm's tree of 0.2.0 therefore stays while the replica is isolated, or held on an earlier generation.
- **Test:** `e2e/scenarios/export/damaged-old-export-does-not-regress.py`, also with `--signing-key`. `catchup-foreign-released-export-is-replaced.py`. `TestDamagedStateIsNotForeign`.
