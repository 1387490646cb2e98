# The method's own requests ignored the administrator's method

- **Found by:** the model tester `laptop`, as a lead.
- **Symptom:** With `Dir::Bin::Methods::https` set to another program, as for a tunnel, the requests to the origin still used apt's stock method. A disabled http or https scheme was already obeyed; a disabled `file` scheme was not.
- **Cause:** The private child methods always started from apt's directory.
- **Fix:** They start the configured program, unless that is pkgswarm's launcher. The scripts pass these settings to `apt-helper`.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/own-requests-use-configured-method.py`.
