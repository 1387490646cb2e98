# `import` missed a renamed file of another architecture

- **Found by:** the model tester `operator`.
- **Symptom:** The file counted as not in the archive.
- **Cause:** Only the file name selected the index section to load.
- **Fix:** A package's control file selects the section. For other content the peer loads one section after another until one has the hash. The control file alone was tried first, and missed files that are no packages.
- **Test:** `e2e/scenarios/cli/import-finds-renamed-file.py`
