# `publish --keyring` accepted indexes with two streams, and short constraints

- **Found by:** the model developer `publish`, in a comparison with both apts.
- **Symptom:** Both apts reject an index in two xz, bzip2 or lz4 streams, and `Depends: a (1)`. apt 2.6 rejects `a (=1)`.
- **Cause:** apt reads only the first stream, and apt 2.6 requires four bytes from a constraint's start to the field's end.
- **Fix:** With `--keyring`, the decoders end after the first stream, and the relation check has the length rule.
- **Test:** `e2e/scenarios/publish/keyring-agrees-with-both-apts.py`, `internal/format/debian/aptcompression_test.go`, `syntax_test.go`
