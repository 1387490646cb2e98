# A redirect target's 401 skipped the origin

- **Found by:** reading; reproduced by the model fixer `hook`.
- **Symptom:** `apt-get source` got 404 from a lagging redirect target that needs a password.
- **Cause:** The stock method for redirects started after the privileges were dropped, and could not read `auth.conf`. After its 401, apt followed the redirect without the fallback.
- **Fix:** If credential files exist, those stock methods start first.
- **Cost:** Two more processes for each method on such machines.
- **Test:** `e2e/scenarios/apt/redirect-target-gets-its-credentials.py`.
