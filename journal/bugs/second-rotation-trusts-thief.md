# A second rotation before the origin's start cancelled the recovery from a theft

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `rotate-key --offline --stolen` and then `rotate-key --offline --origin URL`, the new key signed the thief's tracker, mirror and rollout.
- **Cause:** Each command set the roster's rotation flags from its own options, although the previous key was still the stolen one.
- **Fix:** A rotation keeps the distrust of one that no origin has completed.
- **Cost:** An offline rotation from a backup of the uncompleted state repeats the recovery.
- **Test:** `e2e/scenarios/recovery/second-rotation-keeps-theft-recovery.py`
