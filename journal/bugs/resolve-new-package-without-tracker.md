# A peer without a tracker answered 404 for a package that had just been published

- **Found by:** a model's lead, which the model fixer `scheduler` reproduced.
- **Symptom:** Until its next poll, a peer that reached no tracker answered 404 for a new package that the origin and the mirror had. It also did so if it reached no server.
- **Cause:** For an unknown path the peer asked only a tracker for the newest head, and ignored a failure.
- **Fix:** After that failure it asks the origin and the mirrors. If none confirms the head, or the switch to it fails, any unknown path gets 503. The apt method [gets 404](lookups-unknown-path-waits-for-blocked-origin.md) without the query, so that apt uses its mirror at once.
- **Cost:** Without a tracker, another client's unknown path takes up to 2 s longer, and causes one state request to each server. Requests within 100 ms share those.
- **Test:** `e2e/scenarios/store/new-package-resolves-without-tracker.py` (also `--no-server`).
