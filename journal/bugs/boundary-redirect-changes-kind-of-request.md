# A redirect changed the kind of a request

- **Found by:** the model tester `boundary`.
- **Symptom:** A redirect to a path named `Release.gpg` made a source tarball count as an index, so the method stated its hash for an empty file and skipped the withdrawal query. A redirect to a path with `/.pkgswarm-retry-timer-` hung apt.
- **Cause:** Requests were classified by their URI, which a server sets.
- **Fix:** They are classified by `Filename`, `Index-File` and the expected hashes, which apt keeps across a redirect (`aptmethod/child/request.go`). A `pkgswarm-…` marker in the target of a server's redirect is percent-encoded. The launcher empties a `Plain-Hashes` file only if it is an index.
- **Cost:** None.
- **Tests:** `e2e/scenarios/apt/source-file-is-hashed-after-redirect.py`, `redirect-to-timer-path-does-not-stall-apt.py`; `TestRedirectOfServerSetsNoMarker`.
