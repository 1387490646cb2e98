# Prefetch used clear text for an https source

- **Found by:** the model tester `client`.
- **Symptom:** An http mirror saw the package names of a `mirror+https` source.
- **Cause:** Only the prefix `https:` required TLS, and the plan without readable sources had no restrictions.
- **Fix:** Remote mirror lists require TLS. That plan takes its restrictions from the URLs of `apt enable`.
- **Cost:** Such a prefetch uses no http server.
- **Test:** `e2e/scenarios/apt/prefetch-avoids-clear-text.py`.
