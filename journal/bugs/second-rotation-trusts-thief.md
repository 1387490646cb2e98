# A second rotation before the origin's start cancelled the recovery from a theft

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `rotate-key --offline --stolen` and then `rotate-key --offline --origin URL`, the new key signed the thief's tracker, mirror and rollout.
- **Cause:** Each command set the roster's rotation flags from its own options, although the previous key was still the stolen one.
- **Fix:** A rotation keeps the distrust of one that no origin has completed.
- **Cost:** None known.
- **What failed:** The first fix repeated the stolen rotation for every uncompleted state. A model tester restored a backup of such a state long after its completion, rotated offline, and lost all later roster changes. An offline command now only passes the distrust on, and the origin decides by whether the previous certificate already has the new epoch.
- **Test:** `e2e/scenarios/recovery/second-rotation-keeps-theft-recovery.py`, `offline-rotation-from-backup-merges-changes.py`
