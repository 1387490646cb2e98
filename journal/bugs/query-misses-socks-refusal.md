# The method did not repeat its own request after a SOCKS proxy's refusal

- **Found by:** the model tester `container`, by reading; reproduced by the model fixer `query`.
- **Symptom:** The peer and the origin are down, and apt's SOCKS proxy needs the password in `auth.conf`. `apt-get download` delivered a withdrawn package (R8).
- **Cause:** The stock method reports that refusal without a `FailReason`, so `mayNeedCredentials` missed it.
- **Fix:** It recognizes apt's messages about SOCKS authentication, which are not translated.
- **Cost:** With credential files, one more connection to such a proxy.
- **Test:** `e2e/scenarios/withdrawal/query-uses-proxy-password.py --socks`.
