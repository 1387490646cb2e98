# Cached copies escaped their limits

- **Found by:** a model-run [independent check](../independent-checks.md#cached-copies-standing-grants-and-late-deltas).
- **Symptom:** A peer with `--max-store-size 6MB` had cached 5 MB for its neighbors. After a kill, it answered 503 for a package of 4 MB that
  its own client requested, and `clean` removed nothing. Without the kill, it evicted the copies. Separately, 16 concurrent requests for
  256 MiB each were all accepted, although the limit is 1 GiB.
- **Cause:** Only deltas had a marker that keeps them relayed after a crash. The other relayed files became ordinary ones, which P3 protects and
  the limit does not count. That was tolerable while relays were rare. The limit also counted only complete files, and its test was not atomic with the reservation.
- **Fix:** A relay writes its marker before its commit. The limit counts acquired files too, under a mutex.
  A client's request for a completed relayed file now costs one directory sync.
- **Tests:** `transfer/rare-package-outlives-its-downloader.py` and `TestIncompleteCachedCopiesCountTowardTheirLimit`.
- **Abandoned copies:** Their partial files lose the relay mark, and did not count either. The limit now counts every idle partial file, which
  needs no marker and holds after a crash. A client's interrupted download therefore reduces the space for cached copies. Deleting them instead would
  lose the pieces that a client had left before the relay. Test: `TestAbandonedRelayIsCountedBeforeAndAfterARestart`.
- **During the release:** A file was in no total while its release flushed it. It now counts with its full size until it is an idle partial file.
  Test: `TestAbandonedRelayIsCountedWhileItsReleaseWaitsForTheDisk`.
