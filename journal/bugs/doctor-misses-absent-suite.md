# Nothing reported that the swarm lacks a machine's suite

- **Found by:** the model tester `user`.
- **Symptom:** A machine with `trixie` in a swarm of `stable` got no index and no prefetch, and `doctor` passed.
- **Cause:** The check compared only URLs, and the guide's example had an alias.
- **Fix:** `doctor` names the absent suites, with a warning if the swarm has none of the machine's. The guide uses a codename. `serve` does not publish under a second name: suites can share a `Codename`, and only the upstream knows which directories it has.
- **Cost:** `doctor` runs two more queries of apt, and lists the generation.
- **Test:** `serve/codename-source-is-served-or-reported.py`.
