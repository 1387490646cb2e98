# With three voters, one down and one restarted stop publishing (open)

- **Found by:** the model tester `publish`; the documents listed it.
- **Symptom:** `publish` fails although two of three voters run.
- **Cause:** A started voter votes only after it has caught up from both others.
- **Fix:** None is safe after a reboot. Let A be down, B rebooted and C running. In one history B's disk is intact. In another, A and B accepted a head that C missed, and B then returned to a snapshot. B and C hold the same bytes in both, and so does the running origin if a second origin signed that head. A vote in the first is therefore a vote in the second, where it replaces an acknowledged head after the loss of only the origin and a minority. The number clock would keep the numbers unique, but not that head. Inode checks do not detect a snapshot. Replacing A, or five voters, resumes publishing.
- **Failed attempt:** For a restart of only the process, a prototype kept a copy of each vote file outside the state directory, as `/run` would, and voted at once if both were equal. The script passed, but `e2e/scenarios/recovery/failback-keeps-acknowledged-head.py` lost an acknowledged head. There B moves to a standby, accepts a head with A, and returns to its first, intact disk. An intact disk does not show that the key has cast no later vote, and only A knows of that vote. The catch-up is therefore needed after every start.
- **Test:** `e2e/scenarios/publish/restarted-voter-joins-majority.py` fails as expected
