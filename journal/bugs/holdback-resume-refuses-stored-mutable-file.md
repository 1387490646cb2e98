# A resumed peer without servers refused a stored file

- **Found by:** the model tester `holdback`.
- **Showed as:** 503 for a mutable path, if the peer had served none since its start.
- **Cause:** Since 9f704a7 a suspension resets the flag that permits uploads. The guard against a restored state directory read the same flag.
- **Fix:** That guard has a flag that no suspension resets.
- **Test:** `e2e/scenarios/withdrawal/resume-serves-stored-mutable-file.py`.
