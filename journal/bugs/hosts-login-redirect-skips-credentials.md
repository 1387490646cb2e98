# Redirect targets with a login page never got their password

- **Found by:** the model tester `hosts`.
- **Showed as:** 1 of 6 packages was requested with the password (A1), and the others went back to the peer.
- **Cause:** dd1591d first asked further hosts without credentials, and repeated only the failed hop, which was the login page.
- **Fix:** With credential files, every target uses the method that has loaded them. Nothing is repeated.
- **Test:** `e2e/scenarios/apt/login-redirect-uses-credentials.py`.
