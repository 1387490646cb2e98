# A list entry that hangs after its password check hides an update

- **Found by:** the model tester `container`. Release 0.2.0 has it too.
- **Status:** Open; a known issue.
- **Symptom:** The first mirror of a list is down, and the other two need `auth.conf`. The second hangs once it has the password, and the third is ahead of the swarm. `apt update` exits 0 with the swarm's older lists (A6, G1).
- **Cause:** `isNextMirrorAhead` repeats each refused request through `redirectStocks`, which answer in order, so the third entry's request times out unsent.
- **Why it is open:** Only a stock method that starts before `dropPrivileges` can open `auth.conf`. Each hung entry would need spare ones in every method of every update.
- **Attempt, undone:** The model fixer `epoch` opened the password files before `dropPrivileges`, and gave later stock methods a copy in memory. The scenario passed. But any process of `_apt` could then read all of root's passwords through `/proc`, at a time that a mirror chooses by hanging. That is worse than a missed update behind two failed mirrors.
- **Test:** `e2e/scenarios/apt/hung-list-entry-shows-update.py`, an expected failure.
