# Mirrors counted as unreachable after a 404

- **Found by:** a model, from the code; shown only by a unit test.
- **Symptom:** After an outage, the mirror pool reported no recovery when a mirror answered 404.
- **Cause:** ba74ba6 reported it only for verified content.
- **Fix:** A 404 from a mirror whose previous request had no response reports it too. Other error statuses do not, because a blocking proxy may send them.
- **Test:** `TestMirrorsAreUnreachableOnlyWhileNoneResponds`, which had expected no report.
