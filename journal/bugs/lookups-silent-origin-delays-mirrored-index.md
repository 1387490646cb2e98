# A silent origin delays indexes that an idle mirror has

- **Found by:** the model tester `lookups`.
- **Symptom:** With running trackers, a current mirror, a suspended origin and no holder, `apt update` succeeds after 22 s instead of 1 s. 0.2.0 takes as long.
- **Cause:** `indexMirrorDelay` sends the first request for a small index to the origin. The mirror is asked only after that request's stall timeout of 10 s, and the next index repeats this.
- **Status:** Open; no fix was implemented. Removing the delay would let a hanging mirror delay the index after each publish. Skipping it after a failure of the origin would leave the first 10 s. A full fix needs a mirror request beside the open origin request, which changes the load during a publish storm and needs measurements at scale.
- **Test:** `e2e/scenarios/lookups-silent-origin-delays-mirrored-index.py`, an expected failure.
