# A failed first https mirror gives apt lists ahead of the others

- **Found by:** the model tester `mirrorlist`.
- **Symptom:** With lagging https mirrors, an http origin and `--sharing=off`, the upgrade failed where stock apt used the second mirror.
- **Cause:** The method asks the peer for the release file after the first mirror's last retry, although apt has another mirror.
- **Fix:** With `--sharing=off`, the package now comes through [the origin's session](desktop-held-https-source-fails-install.md).
  With `--sharing=lan`, or a peer that is full or stops, there is no such session, so apt also
  [gets the failure](mirrorlist-failed-first-mirror-hides-update.md) while its list has an untried mirror.
- **Failed attempt:** Pass the failure to apt if another mirror of the list has the release file. Both cases passed, but with three suites
  apt 2.6 [hung](mirrorlist-failed-first-mirror-hides-update.md) on 3 of 3 machines.
- **Test:** `e2e/scenarios/apt/upgrade-survives-failed-https-list-entry.py`, also with `--lan`.
