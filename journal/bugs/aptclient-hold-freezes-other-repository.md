# A hold froze another repository that uses a mirror list

- **Found by:** the model tester `aptclient`.
- **Symptom:** On hold, apt kept the lists of a repository in a subdirectory of the archive's mirror, if its source was a mirror list.
- **Cause:** For any mirror list, every file below an archive URL counted as a file of the archive.
- **Fix:** If a list is not known to name the archive, an index without an expected hash belongs to the archive only if its path there is in
  the suite's directory, which apt gives in `Target-Base-URI`.
- **Cost:** A repository in a subdirectory of the published archive is no longer held while the peer is stopped:
  see `lowspace-nested-repository-bypasses-hold`.
- **Test:** `e2e/scenarios/withdrawal/hold-leaves-other-repository-current.py`, `TestSelectSuiteRootsExcludesARepositoryInASubdirectory`.
