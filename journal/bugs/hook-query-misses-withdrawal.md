# The query for missed withdrawals had gaps

- **Found by:** the model fixer `hook`, as the rest of [an earlier fix](withdrawal-while-stopped.md).
- **Symptom:** apt accepts a package that was withdrawn while the peer was stopped.
- **Test:** `e2e/scenarios/hook-query-misses-withdrawal.py`, with the variants below.

## `--download-only`: fixed

- **Cause:** The method left files in apt's cache to the hook, which runs only before dpkg.
- **Fix:** With `APT::Get::Download-Only`, the method makes the query itself.
- **Cost:** With a stopped or hung peer, such a download sends the origin and the mirror one more request. It waits up to 0.8 s for a silent origin, or 4 s if the mirror is silent too.
- **Limits:** A program that only downloads through libapt, such as `unattended-upgrade --download-only`, need not set that option. The hook refuses the later installation.
