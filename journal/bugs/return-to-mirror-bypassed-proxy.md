# The check of the mirror bypassed a proxy

- **Found by:** the model tester `break-trust2`.
- **Symptom:** Other repositories got direct requests despite `-o Acquire::http::Proxy`.
- **Cause:** The nested update got only the directory options.
- **Fix:** It inherits the settings for downloads and verification, through a private file.
- **Cost:** With a quote or a control character in such a setting, the lists do not return.
- **Test:** `e2e/scenarios/apt/return-to-mirror-uses-command-line-proxy.py`
