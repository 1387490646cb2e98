# A mirror that refuses `Range` was unusable

- **Found by:** the model tester `core2`.
- **Symptom:** With the origin down, every package got 503, although stock apt could use the mirror.
- **Cause:** No request was repeated without `Range`.
- **Fix:** Status 400, 416 or 501, or a range at another offset, repeats it without.
- **Cost:** One more request for each transfer from such a mirror.
- **Test:** `mirror-that-refuses-range-is-used.py`
