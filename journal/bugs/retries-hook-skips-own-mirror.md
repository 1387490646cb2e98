# The hook bypassed apt's proxy and skipped apt's mirror (partly open)

- **Found by:** the model tester `retries`.
- **Symptom:** With a proxy set by `apt-get -o`, the hook connected directly. Behind a proxy that permits only apt's mirror, 9 of 10 runs installed a withdrawn package.
- **Cause:** The query of 2fa412b ran `apt-config` and selected random mirrors.
- **Fix:** The query was undone, so nothing bypasses the proxy. The installation [stays open](withdrawal-while-stopped.md).
- **Test:** `e2e/scenarios/retries-hook-skips-own-mirror.py`, an expected failure whose observation requires 0 direct requests.
