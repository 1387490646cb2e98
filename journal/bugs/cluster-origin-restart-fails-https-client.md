# During an origin restart, an https client got 404 for a file that the origin had

- **Found by:** the model tester `cluster`.
- **Symptom:** With an https source, an http origin that was down for 4 s, and a held package that only the origin retained, apt failed with 404 after 1.7 s.
- **Cause:** The exchange reported the origin's HTTP interface, which it must not ask for such a client, as lacking the file. After one failed dial of the session, the scheduler took that for the origin's answer.
- **Fix:** An unasked server has its own result, `ServerExcluded`. The origin lacks the file only if its session says so; otherwise it counts as failed.
- **Cost:** While the origin is down, a file that no mirror of the roster has fails after 20 s instead of 1 s, as for an http source.
- **Limits:** If the roster has an http mirror too, the peer answers 503 without waiting for the session. apt's own mirror probably has the file then, and a machine that never reaches the origin would wait 20 s for each installation. With `sharing = "lan"` the origin is no source for such a client, and the answer stays 404.
- **Test:** `e2e/scenarios/transfer/https-client-survives-origin-restart.py`, `TestExcludedOriginLacksABlobOnlyIfItsSessionSaysSo`.
