# Concurrent runs of `join --name` shared a port

- **Found by:** a model-run [independent check](../independent-checks.md#several-archives-sites-and-partial-mirrors).
- **Symptom:** Every archive got the gateway port 9984, so only one peer could start. One swarm could also be joined under two names.
- **Cause:** Only the write of apt's settings was locked, not the selection of ports and the comparison with the other archives.
- **Fix:** `join` and `apt enable` lock `/etc/apt` from their first read to their last write.
- **Test:** `apt/concurrent-joins-share-no-port.py`.

The archives `a` and `a-` also shared the marker of an unusable peer, so one stopped peer disabled both. The separator before the name is now
a character that no name has. `TestEachArchiveHasItsOwnMarkerAddress` checks that.
