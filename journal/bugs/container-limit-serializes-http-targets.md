# With `Dl-Limit`, http redirect targets transferred one at a time

- **Found by:** the model tester `container`.
- **Symptom:** Three packages of 6 MB at three http hosts took 7.3 s with a limit of 2,000 KiB/s, and 2.5 s with stock apt 2.6 and 3 (G3).
- **Cause:** `selectRedirectPool` assumed that a limit makes apt use one queue for http. apt's `pkgAcquire::GetConfig` does set `SingleInstance` then, but the capabilities of the first started method reset it.
  Later requests, such as redirects, get a queue for each host, up to `Acquire::QueueHost::Limit`.
- **Fix:** A limit no longer joins the hosts. It lowers the number of their stock methods from 16 to `Acquire::QueueHost::Limit`, so that their sum stays within stock apt's (A8).
- **Cost:** As with stock apt, each target host gets the whole limit.
- **Test:** `e2e/scenarios/apt/http-targets-stay-parallel-under-limit.py`; `--queue-limit` covers the number of methods.
