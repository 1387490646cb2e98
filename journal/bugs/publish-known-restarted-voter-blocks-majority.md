# With three voters, one down and one restarted stop publishing (open)

- **Found by:** the model tester `publish`; the documents listed it.
- **Symptom:** `publish` fails although two of three voters run.
- **Cause:** A started voter votes only after it has caught up from both others.
- **Fix:** None is safe after a reboot. Let A be down, B rebooted and C running. In one history B's disk is intact. In another, A and B accepted a head that C missed, and B then returned to a snapshot. B and C hold the same bytes in both, and so does the running origin if a second origin signed that head. A vote in the first is therefore a vote in the second, where it replaces an acknowledged head after the loss of only the origin and a minority. The number clock would keep the numbers unique, but not that head. Inode checks do not detect a snapshot. Replacing A, or five voters, resumes publishing.
- **Not attempted:** After a restart of only the process, a digest of each vote in `/run` could show that the disk is intact.
- **Test:** `e2e/scenarios/publish-known-restarted-voter-blocks-majority.py` fails as expected
