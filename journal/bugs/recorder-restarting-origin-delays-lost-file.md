# A restarting origin delays the failure of a request for a lost file

- **Found by:** the history recorder, with seed 98101, and before that with the model tester `chain`'s seed 97103.
- **Symptom:** Requests for a package that nobody had, after its withdrawal was undone, got 503 after 100 s, or 404 after over 60 s (N14).
- **Cause:** The origin answers 503 for a missing file until it has tried every source, and each start begins that search again. Peers keep retrying meanwhile.
- **Open:** No fix was tried. The request fails either way, and an earlier 404 could be wrong.
- **Test:** `e2e/scenarios/recovery/lost-file-fails-promptly-while-origin-restarts.py`, an expected failure.
