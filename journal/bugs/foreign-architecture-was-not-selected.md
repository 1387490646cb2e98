# A foreign architecture did not count as selected

- **Found by:** the model tester `break-trust2`.
- **Symptom:** After `dpkg --add-architecture`, apt 3 got lists for which the swarm had no index, and the update failed.
- **Cause:** The query set `Dir::State::status` to `/dev/null`, and apt 3 finds dpkg's directory by that setting.
- **Fix:** The query keeps it. It also gets the architectures, languages and index targets of the running apt; no test shows that part.
- **Cost:** The query reads dpkg's status.
- **Test:** `e2e/scenarios/apt/foreign-architecture-counts-as-selected.py`
