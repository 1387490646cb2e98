# The peer's copy still filled the disk with compressible packages

- **Found by:** the model tester `aptuser`.
- **Symptom:** dpkg stopped halfway with ENOSPC where stock apt succeeds.
- **Cause:** The first fix assumed that a package unpacks to at most 6 times its size.
- **Fix:** The method and the prefetch add up `Installed-Size` from apt's lists. The method reads them only if the free space is below 1,000 times the download.
- **Test:** `e2e/scenarios/apt/compressible-packages-fit-on-disk.py`
