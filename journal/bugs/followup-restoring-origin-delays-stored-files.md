# Requests for lost files delayed the origin's stored files

- **Found by:** the model tester `followup`.
- **Symptom:** While the origin restored ten files that a client had requested, a peer got 15 of 30 stored packages over HTTP in 77 s, instead of all in 1 s.
- **Cause:** Since 6163e83 the origin answers 503 for a file that it may still restore. The peer took that for a busy server, and each retry renewed the backoff for all files.
- **Fix:** That response has the header `Pkgswarm-File-Pending`. The peer retries the file without a backoff, penalty or lower transfer limit for the server.
- **Cost:** One new response header. Peers of 0.2.0 ignore it and still back off during such a restore.
- **Test:** `e2e/scenarios/transfer/restoring-origin-does-not-delay-stored-files.py` (also `--sharing-off`), `TestPendingFileDoesNotDelayOtherFiles`.
