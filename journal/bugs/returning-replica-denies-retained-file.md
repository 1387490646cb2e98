# A returning replica denied a retained file for a second

- **Found by:** a model tester of the core, in a recorded run.
- **Symptom:** 404, and then 200, for a package that was published and retired while the replica was stopped.
- **Cause:** The replica knew the entry before the origin had pinned it, and only pinned content counted as expected.
- **Fix:** Until the origin has pinned the newest generation, missing content gets 503 for up to 15 s.
- **Cost:** Without the origin, a restarted replica's 404 for a lost file comes 15 s later.
- **Test:** `e2e/scenarios/replica/returning-replica-does-not-deny-retained-file.py`
