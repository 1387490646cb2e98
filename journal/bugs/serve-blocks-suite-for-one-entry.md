# One path or entry that apt tolerates blocked a suite

- **Found by:** the model tester `break-serve`.
- **Symptom:** No publication if by-hash paths answered 400, an entry had a wrong or huge `Size`, or another suite had an omitted entry's path.
- **Cause:** Only a denial led to the next path. No size was compared before the publish. The space check counted every entry. The publish compared an omitted entry with the other suite's file.
- **Fix:** Any failure leads to the next path. An entry whose size differs from its object's, or exceeds the file system, is a reported defect. The follower tells the publish which entries each suite omits.
- **Cost:** One `lstat` for each package of a new release. With 3,000 packages, the first copy took 10.7 s and the next release 1.7 s, against 14.8 s and 2.1 s with 0.3.0: one run each at a load near 100, which hides any difference. An entry that fits the file system, but not its free space, still blocks the suite.
- **Test:** `serve/odd-upstream-that-apt-accepts-is-followed.py` (also `--size`, `--huge-size`, `--shared-path`).
