# Free space was overstated 256 times on virtiofs

- **Found by:** the model tester `assumptions`.
- **Symptom:** `doctor` and the space limits used a wrong figure.
- **Cause:** Seven callers multiplied by `f_bsize` instead of `f_frsize`.
- **Fix:** All call `durable.ReadSpace`.
- **Cost:** None.
- **Test:** `free-space-uses-fragment-size.py`
