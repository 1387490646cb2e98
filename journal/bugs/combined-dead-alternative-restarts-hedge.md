# A hedged transfer restarts for a mirror that lacks the file

- **Found by:** the model tester `combined`.
- **Symptom:** After the primary mirror failed, a transfer at 13 kB/s restarted from its first byte. The file took 51 s instead of 41 s.
- **Cause:** 5ab8d6f cancels a slow hedged transfer if another mirror is usable, without asking whether that one has the file.
- **Open:** No fix was tried. 5ab8d6f stays, because [its bug](laptop-slow-hedge-excludes-fast-mirror.md) had no bound on the delay.
- **Test:** `e2e/scenarios/combined-dead-alternative-restarts-hedge.py`, an expected failure.
