# Prefetch used clear text if the peer could not read the list of https mirrors

- **Found by:** a lead, which the model fixer `smalldisk` reproduced.
- **Status:** Fixed.
- **Symptom:** An http mirror saw the name of a prefetched package, although apt's only mirror used https.
- **Cause:** The source was readable, but its list was not, so no source counted as the archive's. Prefetch then took the scheme from
  `Archive-URLs`. A remote list that `Archive-URLs` does not name took the same path.
- **Fix:** An unreadable list counts as https, like a remote one. If no source is known to be the archive's, every such list counts.
- **Cost:** On such a machine prefetch uses no http server, even if the list has only http mirrors or belongs to another repository.
- **Test:** `e2e/scenarios/apt/private-source-is-not-prefetched-in-clear-text.py --private-mirror-list`.
