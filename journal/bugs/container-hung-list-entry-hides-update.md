# A list entry that hangs after its password check hides an update

- **Found by:** the model tester `container`. Release 0.2.0 has it too.
- **Status:** Fixed by the model fixer `epoch`.
- **Symptom:** The first mirror of a list is down, and the other two need `auth.conf`. The second hangs once it has the password, and the third is ahead of the swarm. `apt update` exits 0 with the swarm's older lists (A6, G1).
- **Cause:** `isNextMirrorAhead` repeats each refused request through `redirectStocks`, which answer in order, so the third entry's request times out unsent.
- **Fix:** The method opens `auth.conf` and `auth.conf.d` before `dropPrivileges`. Once a request of `redirectStocks` has timed out, each later entry that refuses gets a new stock method, which reads a memfd copy of those files as `/proc/self/fd/3`. An update without such a timeout starts no additional process.
- **Cost:** Like the stock methods, the method keeps those files open as `_apt`. Other processes of `_apt` can open the copy while that stock method runs. Without `/proc`, the later entries stay hidden.
- **Test:** `e2e/scenarios/container-hung-list-entry-hides-update.py`, also with `--parts`.
