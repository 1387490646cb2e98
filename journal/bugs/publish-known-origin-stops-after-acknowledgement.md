# Peers stay behind while the only holder of a generation is down

- **Found by:** the model tester `publish`.
- **Symptom:** The origin stopped after the acknowledgement, before any peer or mirror had the new apt indexes. The peer stayed on its generation and answered 503.
- **Cause:** Trackers hold the head and the index, but no file.
- **Fix:** None is needed. P5 lets a client wait or refuse, and P4 requires that every peer eventually sees the generation. Peers never confirm the previous one, and follow without a request once the origin returns. A switch without the origin would show a generation whose files no running node has.
- **Test:** `e2e/scenarios/publish/peers-follow-when-origin-returns.py` passes. `publish-known-origin-stops-after-acknowledgement.py`, which never restarts the origin, is expected to fail.
