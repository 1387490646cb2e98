# `publish --keyring` accepted suites that apt rejects

- **Found by:** the model tester `publish`.
- **Symptom:** It accepted a stale or truncated `Packages.gz`, a comment line, a malformed dependency, a wrong size in the SHA512 list, a wrong armor checksum, and a keyring with a revoked second copy of the key.
- **Cause:** It read one form of each index and only the fields that name files. The OpenPGP library ignores the checksum, and takes the first copy of a key.
- **Fix:** It expands every listed form, parses the relation fields, and checks the other three cases. Two sizes of one file are refused without `--keyring` too.
- **Cost:** With `--keyring`, one decompression of each changed form, and one more pass over each `Packages`.
- **Test:** `e2e/scenarios/publish/keyring-refuses-suite-that-apt-rejects.py`, `publish-keyring-accepts-damaged-armor-or-revoked-key.py`, `internal/format/debian/syntax_test.go`
