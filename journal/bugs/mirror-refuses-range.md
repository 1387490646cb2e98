# A mirror that refuses `Range` was unusable

- **Found by:** the model tester `core2`.
- **Symptom:** With the origin down, every package got 503, although stock apt could use the mirror.
- **Cause:** No request was repeated without `Range`.
- **Fix:** Status 400, 403, 416, 500 or 501, or a range without the requested offset, repeats it without. The model tester `break-store` found the cases that a first list lacked.
- **Cost:** One more request for each transfer from such a mirror, and for a missing file at an object store.
- **Test:** `mirror-that-refuses-range-is-used.py`, `mirror-that-mishandles-range-is-used.py`
