# A published repository in a subdirectory left the hold

- **Found by:** the model tester `lowspace`.
- **Status:** Fixed while the peer delivers the release file, and otherwise open. The fix of `aptclient-hold-freezes-other-repository` introduced it.
- **Symptom:** On hold, apt showed a new version from the archive's subdirectory `security`, which it reached through a mirror list.
- **Cause:** The method took every repository in a subdirectory for another one, and did not ask the peer for its release file.
- **Fix:** The method asks the peer by the full path again. The narrow rule decides only whether the hold blocks the mirror.
- **Cost:** The peer gets one request for each release file of an unpublished repository in a subdirectory, as in 0.2.0.
- **Still open:** Without the peer's answer, the method cannot tell whether the generation has that repository, and uses the mirror.
  Release 0.2.0 held both kinds. A source that names the subdirectory directly was never held.
- **Test:** `e2e/scenarios/withdrawal/nested-repository-obeys-hold.py`. Its variant `--stopped-peer` is an expected failure.
