# A retired package arrived at the rate of its slow holder, beside an idle mirror

- **Found by:** the model tester `cluster`.
- **Symptom:** A publish retired a 1.6 MB package after `apt update`. Its only holder uploaded 50 kB/s, and apt waited 31.9 s, although its mirror still had the file and needed under 2 s.
- **Cause:** A retired file never used spare mirror capacity, on the assumption that every mirror had deleted it.
- **Fix:** It uses spare capacity like a live file, and the case takes 1.7 s. A miss is expected, so it neither pauses the spare capacity of other files nor marks the mirror as stale.
- **Cost:** While a client waits for a retired file that the mirrors have deleted, the peer asks them every 5 to 10 s.
- **Test:** `e2e/scenarios/transfer/slow-holder-does-not-delay-retired-package.py`, `TestMissOfARetiredBlobDoesNotPauseSpareCapacity`.
