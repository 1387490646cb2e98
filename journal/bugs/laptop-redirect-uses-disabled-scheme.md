# The method followed a redirect to a disabled scheme

- **Found by:** the model tester `laptop`.
- **Symptom:** With `Dir::Bin::Methods::https "false"`, the method connected to the https target of a source package's redirect.
- **Cause:** Only apt checked that setting, and since daa9370 the method follows such a redirect itself.
- **Fix:** The method passes a redirect to a disabled scheme to apt, which reports the error.
- **Test:** `e2e/scenarios/apt/redirect-avoids-disabled-scheme.py`.
