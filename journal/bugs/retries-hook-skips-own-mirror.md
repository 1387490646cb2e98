# The hook bypassed apt's proxy and skipped apt's mirror

- **Found by:** the model tester `retries`.
- **Symptom:** With a proxy set by `apt-get -o`, the hook connected directly. Behind a proxy that permits only apt's mirror, 9 of 10 runs installed a withdrawn package.
- **Cause:** The query of 2fa412b ran `apt-config` and selected random mirrors.
- **Fix:** That query was undone. [Its replacement](withdrawal-while-stopped.md) uses apt's sources, configuration and stock methods.
- **Test:** `e2e/scenarios/withdrawal/hook-asks-own-mirror.py`.
