# With `Dl-Limit`, https redirect targets transferred one at a time

- **Found by:** reading; reproduced by the model fixer `method`.
- **Symptom:** After the peer's 507, three packages of 6 MB at three https hosts took 8.9 s with a limit of 2,000 KiB/s, and 3.1 s with stock apt 2.6 and 3 (G3).
- **Cause:** `selectRedirectPool` assumed that a limit makes apt use one queue. It does not for redirects: in the measurement, neither the http nor the https limit joined the https hosts.
- **Fix:** https targets get a stock method each. The exception for http was wrong too, and [was removed](container-limit-serializes-http-targets.md).
- **Cost:** As with stock apt, each https host gets the whole limit.
- **Test:** `e2e/scenarios/apt/https-targets-stay-parallel-under-limit.py`.
