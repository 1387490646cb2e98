# A missing `Plain-Hashes` fails an update over another transport (open)

- **Found by:** the model tester `assumptions`.
- **Symptom:** If the mirror lacks the list that its release file names, and pkgswarm's method does not serve the source, `apt update` fails.
- **Cause:** apt's index targets apply to every source, and only pkgswarm's method replaces the missing file.
- **Options, from apt's source; none was built:**
  - `Optional` does not help: `pkgAcqIndex::Failed` ignores a failure only without expected hashes.
  - A target cannot depend on the source's scheme. Only the source's own options select targets, and pkgswarm does not edit sources.
  - A hook cannot turn the target off for the running update, which has read its configuration by then.
  - The method could fetch the list itself, without an index target. That ends the bug, but apt would no longer verify the list, which the design requires.
- **Test:** `e2e/scenarios/plain/missing-list-does-not-fail-other-transport.py`, marked as an expected failure.
