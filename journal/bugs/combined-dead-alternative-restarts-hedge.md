# A hedged transfer restarts for a mirror that lacks the file

- **Found by:** the model tester `combined`.
- **Symptom:** After the primary mirror failed, a transfer at 13 kB/s restarted from its first byte. The file took 51 s instead of 41 s.
- **Cause:** 5ab8d6f cancels a slow hedged transfer if another mirror is usable, without asking whether that one has the file.
- **Fix:** The transfer continues until a `HEAD` request confirms that another mirror has the file.
- **Cost:** One such request to each remaining mirror every 10 s.
- **Test:** `e2e/scenarios/transfer/dead-alternative-does-not-restart-hedge.py`.
