# A container could not fall back to the origin

- **Found by:** the model tester `desktop`.
- **Symptom:** Without the state directory, with a full peer and a lagging mirror, the upgrade failed with 404.
- **Cause:** The method read the origin's URL only from the state directory.
- **Fix:** Without that file, it asks the gateway.
- **Cost:** At most one more request to the gateway for each method process. A hung peer delays the mirror's 404 by 4 s.
  If `auth.conf` exists, two more stock methods start, because they must open it before the origin's scheme is known.
- **Open:** A stopped peer cannot be asked. Saving the URL in the container was not tried: the method has no state there,
  and a setting from `apt enable` would miss roster changes.
- **Failed attempt:** An https source cannot use an http origin. Taking its release files from the mirror, as on the host, fixed that case,
  but `TestMachineWithHTTPSMakesNoClearTextRequestForAPackage` requires that such an apt sends its mirror no request. It was reverted.
- **Test:** `e2e/scenarios/desktop-container-ahead-of-mirror.py`; `--stopped-peer` and `--https` are expected failures.
  `lastcheck-proxy-credentials-fail-upgrade.py --container` covers `auth.conf`.
