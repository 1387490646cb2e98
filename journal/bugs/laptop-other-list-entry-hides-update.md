# Other list entry hides update

- **Found by:** the model tester `laptop`.
- **Status:** Open; a known issue.
- **Symptom:** The swarm is behind. A list has a dead http mirror and a current entry that is `file:` or outside `Archive-URLs`. `apt-get update` exits 0 with the swarm's earlier lists.
- **Cause:** Since c182c74 the mirror's failure goes to apt only if the next entry also asks the peer. Version 0.2.0 fails too.
- **Fix:** None was attempted. The method would have to compare with those entries itself.
- **Test:** `e2e/scenarios/laptop-other-list-entry-hides-update.py`, an expected failure.
