# A stopped origin delayed a package that apt's http mirror had

- **Found by:** reading; reproduced by the model fixer `hook`.
- **Symptom:** With a current http source outside the roster, a lagging roster mirror and a stopped origin, apt took 21 s.
- **Cause:** Only [https sources](lookups-stopped-origin-delays-https-mirror.md) got an early 504.
- **Fix:** The method also gets it if the roster's mirrors lack the file and requests to the origin fail. apt takes under 3 s.
- **Cost:** A file that apt's mirror lacks too fails 1 to about 10 s later.
- **Open:** `--list` is an expected failure. Continuing with the list would repeat the peer's delay for each of its mirrors; that was not tried.
- **Test:** `e2e/scenarios/transfer/stopped-origin-does-not-delay-http-mirror.py`.
