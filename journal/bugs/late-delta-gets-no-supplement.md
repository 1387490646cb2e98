# A late delta got no supplement

- **Found by:** the model tester `review`.
- **Symptom:** Beside one holder at 100 kB/s, a client waited 30 s. It now waits 2.1 s.
- **Cause:** The tracker accepted only keys below the next piece number.
- **Fix:** It also accepts the key and size of each segment in its results, so an invented key still earns no credit.
- **Cost:** The tracker's full table takes an estimated 60 MB instead of 30.
- **Test:** `delta/slow-holder-of-late-delta-gets-supplements.py`, `tracker/latedeltas_test.go`.
