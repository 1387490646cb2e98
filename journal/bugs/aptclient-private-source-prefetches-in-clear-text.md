# Prefetch used clear text if only root could read the https source

- **Found by:** the model tester `aptclient`.
- **Symptom:** An http mirror saw the names of prefetched packages.
- **Cause:** Without a readable source, prefetch took the scheme from `Archive-URLs`, which need not have the source's scheme.
- **Fix:** If no readable source names the archive and a sources file is unreadable, prefetch requires TLS once a client with an https source
  has used the peer. Until a client has requested a `Packages` index, it prefetches nothing in clear text.
- **Cost:** On such a machine, prefetch over http starts only after apt has taken a `Packages` index from the peer.
- **Limit:** If an unreadable source changes from http to https, the peer learns that at apt's next request for an index or a package.
- **Test:** `e2e/scenarios/apt/private-source-is-not-prefetched-in-clear-text.py` and its variant.
