# A new replica answered 503 for a retired path

- **Found by:** the model-written upgrade checks.
- **Symptom:** For up to 1 s after it was complete.
- **Cause:** It looked for unapplied retired lists once per second.
- **Fix:** A request for an unknown path starts that load, and waits up to 3 s for it.
- **Cost:** While a list is unavailable, such a request takes up to 3 s.
- **Test:** `new-replica-serves-retired-path-at-once.py`.
