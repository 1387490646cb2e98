# `Acquire-By-Hash: true` gave no by-hash lists

- **Found by:** the model tester `assumptions`.
- **Symptom:** Mirrors lacked the by-hash copy of `Plain-Hashes` that apt requests. The parser of release files had the same mistake.
- **Cause:** Only `yes` counted. apt accepts every boolean.
- **Fix:** `debian.IsTrue`.
- **Cost:** None.
- **Test:** `TestEveryBooleanOfAptEnablesByHashCopies`.
