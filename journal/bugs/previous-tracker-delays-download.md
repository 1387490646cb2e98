# A tracker of the previous release delayed awaited downloads

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** Each request for a package with a pending delta took 0.6 s instead of 0.1 s.
- **Cause:** The peer waited for the answer to a query that such a tracker ignores.
- **Fix:** It expects no answer from a tracker without a protocol version, and treats the delta as absent, so that a prefetch does not wait either.
- **Test:** None. The fix and its test were removed with the support for 0.2.1.
