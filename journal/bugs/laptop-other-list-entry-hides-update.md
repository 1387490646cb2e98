# Other list entry hides update

- **Found by:** the model tester `laptop`.
- **Symptom:** The swarm is behind. A list has a dead http mirror and a current entry that is `file:` or outside `Archive-URLs`. `apt-get update` exits 0 with the swarm's earlier lists.
- **Cause:** Since c182c74 the mirror's failure goes to apt only if the next entry also asks the peer. Version 0.2.0 fails too.
- **Fix:** After that failure, the method compares with the first remaining entry, by priority, that has the release file. If that is ahead, apt gets its mirror's result and continues with the list.
- **Cost:** Each silent entry delays the peer's release file by 10 s. No entry is tried after 30 s.
- **Test:** `e2e/scenarios/apt/other-list-entry-shows-update.py`.
