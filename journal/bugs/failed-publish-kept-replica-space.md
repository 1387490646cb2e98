# A failed publish kept a replica's space during the next one

- **Found by:** an intermittent failure of `full-replica-disk-fails-publish-and-recovers.py`.
- **Symptom:** The second publish found no space, once in four runs on a loaded host.
- **Cause:** Only the origin's collection released the pins. It skips a file that a copy is reading, and it needs the lock that the next publish holds. That publish then kept copying the abandoned files.
- **Fix:** A failed publish releases its new files itself, before it gives up the lock. The cause is from reading the code; the unit test shows the order.
- **Cost:** None.
- **Test:** `TestFailedPublishReleasesItsFilesBeforeTheNextOne`.
