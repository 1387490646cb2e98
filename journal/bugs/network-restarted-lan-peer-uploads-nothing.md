# A peer that restarted without servers never uploaded

- **Found by:** the model tester `network`.
- **Symptom:** The peers behind it stayed on an old generation, and got 503 for a package that it stored.
- **Cause:** The fix of `transfer-false-current-flag-uploads-withdrawn-file` let only a tracker or a server end the pause of uploads.
- **Fix:** After two queries that no server has confirmed, a current neighbor with the same state ends it, if that neighbor is on the LAN or has an identity that the previous process saved. Those are the two ways in which a peer finds its first neighbor without a tracker, and a remote stranger can forge neither. The second query takes up to 8 s, so that a slow mirror still precedes the neighbor.
- **Cost:** While the servers hang, uploads start 13 s after the start; 4d16dda took 5 s.
- **Remains open:** That neighbor may have missed the withdrawal too (`e2e/scenarios/withdrawal/neighbor-with-missed-withdrawal-gets-no-file.py`). A stranger that was a neighbor before the restart is trusted in the same way. For the apt indexes of a switch, no rule keeps both R11 and N7 then. Take a peer that restarts, reaches no server, and receives a new generation from a neighbor. N7 requires it to pass on that generation's apt indexes, which can be withdrawn like any file. In a second run, one of them was withdrawn while the peer was stopped, after the neighbor had lost the servers, and R11 forbids the upload. The peer receives the same messages in both runs. That proof does not cover packages that a switch does not need, and the script uses such a package. There the upload is a trade-off: refusing would keep R11, but would stop every upgrade from that peer during an outage. The neighbor would upload the same file only if it stored it, and in the script it does not. The peer deletes the file as soon as it learns the withdrawal.
- **Failed attempt:** With no neighbor trusted, that script passed, and `network-restarted-lan-peer-uploads-nothing.py --package` got 503. In both, the restarted holder hears only from a past neighbor with its own state, so no rule in the holder passes both. The source of R11, docs/internals/peer.md of 4d16dda, accepts "a neighbor that has itself done so since its start", which describes this neighbor.
- **Also open:** If every peer restarts during the outage, none is current, so nobody uploads. The model tester `retest` got 503 then, and 404 from 4d16dda.
- **Test:** `e2e/scenarios/network/restarted-lan-peer-uploads.py` (also `--package`), `TestOnlyATrustedNeighborReplacesUnreachableServers`, `TestTrustedNeighborCountsOnlyAfterTheSecondServerTimeout`.
