# Redirect targets transferred one at a time

- **Found by:** the model tester `dpkghook`.
- **Symptom:** After the peer's 507, six packages that the mirror redirects to six hosts took 18.4 s, and 3.2 s with stock apt.
- **Cause:** Since [an earlier fix](combined-redirect-skips-restarted-origin.md), the method follows these redirects itself. It used one stock method, which answers in order, for all hosts.
- **Fix:** Each host gets its own stock method, unless apt would use one queue. Only the first host's method starts early enough to open `auth.conf`,
  so if credential files exist, all hosts share it.
- **Cost:** Up to 15 more processes for each scheme.
- **Remaining:** With `auth.conf`, hosts [still deliver one at a time](hosts-password-serializes-redirect-targets.md). Hosts beyond 16 share the methods.
- **Test:** `e2e/scenarios/apt/redirect-targets-stay-parallel.py`.
