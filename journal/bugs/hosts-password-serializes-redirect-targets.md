# With `auth.conf`, redirect targets transfer one at a time

- **Found by:** the model tester `hosts`.
- **Showed as:** After the peer's 507, twenty hosts took 6.3 s, and 3.6 s with stock apt (G3).
- **Cause:** Only a stock method that starts before the privileges drop can open `auth.conf`, and the targets are not known then.
- **Failed attempt:** Asking without credentials first [skipped the password](hosts-login-redirect-skips-credentials.md), and overlapped only the refused requests. Its script variant counted those, and was removed with it.
- **Test:** `e2e/scenarios/apt/redirect-targets-with-password-stay-parallel.py` is expected to fail.
