# A restrictive umask ended a hold

- **Found by:** the model tester `maintainer`.
- **Symptom:** apt installed a newer version while a held peer was stopped, and `doctor` had passed.
- **Cause:** A peer started without its unit under umask 027 created its state directory with mode 0750. apt's method runs as `_apt` and could not read the overrides; `doctor` read them as root.
- **Fix:** The peer creates that directory and its missing parents with mode 0755, whatever the umask. The same now holds for missing parents of the export and of apt's files. Existing directories keep their mode, and `doctor` fails if the sandbox user cannot enter one.
- **Test:** `e2e/scenarios/withdrawal/hold-survives-umask.py`, `e2e/scenarios/cli/doctor-detects-private-state-directory.py`
