# The method used a disabled scheme

- **Found by:** reading; reproduced by the model fixer `hook`.
- **Symptom:** With `Dir::Bin::Methods::https "false"`, the comparison followed a redirect to https.
- **Cause:** Only redirects of source packages checked the setting.
- **Fix:** `fetchWithRedirects` checks it for each request, which also covers the origin and the query for withdrawals.
- **Test:** `e2e/scenarios/apt/disabled-scheme-is-not-requested.py`.
