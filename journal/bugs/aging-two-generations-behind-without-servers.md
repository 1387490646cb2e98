# A peer two generations behind needed 20 to 44 s without servers

- **Found by:** the model tester `aging`.
- **Symptom:** With only neighbors in reach, the switch missed the limit of 10 s.
- **Cause:** It waited for the history of index deltas, which no following peer has, before it tried the snapshot.
- **Fix:** After 2 s it also fetches the snapshot, and takes whichever arrives first.
- **Cost:** On a slow link, such a catch-up can download up to twice as much.
- **Test:** `e2e/scenarios/store/lagging-peer-catches-up-without-servers.py`
