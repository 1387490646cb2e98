# An unreadable uplink record stopped the peer's start

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** The peer exited with a JSON error.
- **Cause:** Any field of another type failed the whole file.
- **Fix:** That list is discarded, because the peer measures it again.
- **Cost:** None.
- **Test:** `TestUnreadableUplinksKeepTheOtherFields`
