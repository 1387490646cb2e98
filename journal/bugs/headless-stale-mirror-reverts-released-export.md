# A stale mirror let a damaged export of 0.2.0 go back

- **Found by:** the model tester `headless`.
- **Symptom:** After a state restore, the export lost its newest package (E1, E6, X2).
- **Cause:** A tree that names no swarm is replaced by a lower generation once that is confirmed as the newest. A mirror or neighbor with the backup's head counted as a confirmation.
- **Fix:** Only the origin, or a tracker that does not report that it may be behind, confirms for this purpose.
- **Cost:** On a replica that reaches only mirrors and peers, another swarm's tree of 0.2.0 with a higher generation stays until the operator deletes it.
- **Test:** `e2e/scenarios/export/stale-mirror-does-not-revert-old-export.py`.
