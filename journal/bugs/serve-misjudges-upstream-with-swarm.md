# `mirrors` showed generation 0 for an upstream that has its own swarm

- **Found by:** the model tester `operator2`.
- **Symptom:** `doctor` advised removing a working mirror.
- **Cause:** Any state ended the inspection, also that of another swarm.
- **Fix:** Under `serve`, such a mirror is judged by its release file.
- **Cost:** One more request for each poll of it.
- **Test:** `serve/doctor-accepts-upstream-with-own-swarm.py`.
