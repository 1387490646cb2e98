# `generations` counted the origin as a peer

- **Found by:** the model developer `publish`, from a lead of the model tester `sysadmin`.
- **Symptom:** It showed one peer too many while the origin looked for lost files.
- **Cause:** The origin joins the swarm as a peer for that, and trackers count every client.
- **Fix:** The origin subtracts its connected restore clients. The trackers' own `status` still includes them.
- **Test:** `e2e/scenarios/recovery/restore-client-is-not-counted-as-peer.py`
