# One package failed `list-plain-hashes` for the suite

- **Found by:** the model tester `assumptions`.
- **Symptom:** Exit code 1 for a valid package with the ARM64 filter of xz, or with bytes after its stream.
- **Cause:** Every error of a decoder was fatal.
- **Fix:** Such a package has no plain form, and is omitted. An error of a file is still fatal.
- **Cost:** None.
- **Test:** `plain/undecodable-package-is-omitted-from-list.py`.
