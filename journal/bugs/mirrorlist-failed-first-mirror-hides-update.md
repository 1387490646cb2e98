# A failed first mirror of a list hides an update

- **Found by:** the model tester `mirrorlist`.
- **Symptom:** The swarm was behind the archive, the first mirror answered 503, and the second, outside the roster, had the update.
  `apt-get update` exited 0 with the swarm's lists.
- **Cause:** The method compares with one mirror. Its failure counts as "not ahead", so apt never tries the next one.
- **Failed attempt:** Compare with the list's other mirrors, and pass the failure to apt if one is ahead. The script passed.
  But with three suites and a first mirror that refused connections, apt 2.6 had not finished after 50 s on 3 of 3 machines.
  Stock apt 2.6 hangs there too; without the change, the update ends after 16 s. A hung apt keeps its lock, so the change was dropped.
- **Fix:** With [that hang](failover-second-repository-stalls-apt.md) fixed, apt gets the mirror's failure while the list has a mirror that
  it has not tried. The methods tell each other which they have seen. Such an update now takes as long as with stock apt.
- **Test:** `e2e/scenarios/apt/failed-first-mirror-shows-update.py` and `method-mirror-list-outage.py`.
