# A mirror outside the method kept apt from the peer

- **Found by:** the model tester `retries`.
- **Symptom:** `apt update` failed beside a healthy peer if every mirror failed and one was a `file:` entry or outside `Archive-URLs`. 6bd1ef6 caused it.
- **Cause:** The method passed the failure to apt although no later request would ask the peer.
- **Fix:** Only an untried http or https mirror of the archive in a readable list counts. The cost: if the swarm is behind and those mirrors fail, an update that only another entry has stays hidden.
- **Test:** `e2e/scenarios/apt/other-mirror-uses-peer.py`, also with `--remote`.
