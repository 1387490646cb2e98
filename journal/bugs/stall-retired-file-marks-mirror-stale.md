# The miss of a retired file marked a mirror as stale

- **Found by:** the model tester `stall`, with a unit test.
- **Symptom:** For 8 s, the mirror was not asked for live files of the generation that had added the retired one.
- **Cause:** e1dd617 exempted only requests for spare capacity.
- **Fix:** Every request for a retired file is exempt.
- **Cost:** Each such request asks every mirror.
- **Test:** `TestMissOfARetiredFileMarksNoMirrorStale`.
