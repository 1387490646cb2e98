# An accepted copy of an export lost files that are no retired packages

- **Found by:** the model tester `snapshot`.
- **Symptom:** A retired image and a local build at a live path were deleted without a copy.
- **Cause:** Preservation chose files by their path, and so depended on the guesses of the ownership check.
- **Fix:** One rule decides: in a tree without a valid identity, every file is preserved unless its content is stored or withdrawn, or it is the exporter's metadata. A wrong guess of the ownership check no longer loses a file. **Cost:** the first export hashes the files that are no links into the store.
- **Test:** `e2e/scenarios/export/adopted-copy-keeps-files.py` (also `--local-build`, `--linked-backup`), `TestEveryUnknownContentIsPreservedUntilItIsWithdrawn`
