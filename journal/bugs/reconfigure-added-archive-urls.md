# `dpkg-reconfigure` added the roster's URLs

- **Found by:** the model tester `operator2`.
- **Symptom:** `Archive-URLs` gained sources that the owner had left out.
- **Cause:** `postinst` ran a bare `apt enable`.
- **Fix:** It passes the present URLs, as for an upgrade.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/packaging/reconfigure-keeps-archive-urls.py`
