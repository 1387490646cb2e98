# A container could not fall back to the origin

- **Found by:** the model tester `desktop`.
- **Symptom:** Without the state directory, with a full peer and a lagging mirror, the upgrade failed with 404.
- **Cause:** The method read the origin's URL only from the state directory.
- **Fix:** Without that file, it asks the gateway. If that does not answer, it uses the URL that [`apt enable` recorded](hook-query-misses-withdrawal.md).
- **Cost:** At most one more request to the gateway for each method process. A hung peer delays the mirror's 404 by 4 s.
  If `auth.conf` exists, two more stock methods start, because they must open it before the origin's scheme is known.
- **Open:** With a stopped peer, if `apt enable` did not reach the peer, or the origin has moved since.
- **Failed attempt:** An https source cannot use an http origin. Taking its release files from the mirror, as on the host, fixed that case,
  but `TestMachineWithHTTPSMakesNoClearTextRequestForAPackage` requires that such an apt sends its mirror no request. It was reverted.
- **Test:** `e2e/scenarios/apt/container-installs-ahead-of-mirror.py`; `--https` and `--early-enable` are expected failures.
  `lastcheck-proxy-credentials-fail-upgrade.py --container` covers `auth.conf`.
