# A container could not fall back to the origin

- **Found by:** the model tester `desktop`.
- **Symptom:** Without the state directory, with a full peer and a lagging mirror, the upgrade failed with 404.
- **Cause:** The method read the origin's URL only from the state directory.
- **Fix:** Without that file, it asks the gateway. An https source with an http origin follows its mirror there too.
- **Cost:** At most one more request to the gateway for each method process. A hung peer delays the mirror's 404 by 4 s.
  If `auth.conf` exists, two more stock methods start, because they must open it before the origin's scheme is known.
- **Open:** A stopped peer cannot be asked. Saving the URL in the container was not tried: the method has no state there,
  and a setting from `apt enable` would miss roster changes.
- **Test:** `e2e/scenarios/desktop-container-ahead-of-mirror.py`; `--stopped-peer` is an expected failure.
