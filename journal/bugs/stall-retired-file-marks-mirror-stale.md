# The miss of a retired file marked a mirror as stale

- **Found by:** the model tester `stall`, with a unit test.
- **Symptom:** For 8 s, the mirror was not asked for live files of the generation that had added the retired one.
- **Cause:** e1dd617 exempted only requests for spare capacity.
- **Fix:** Misses of retired files are recorded separately. Recording none [multiplied the requests](trickle-retired-files-probe-every-mirror.md).
- **Test:** `TestMissOfARetiredFileMarksNoMirrorStale`.
