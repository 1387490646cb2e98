# A directory that was filled after the peer's start lost the operator's file

- **Found by:** the model tester `snapshot`.
- **Symptom:** The first export deleted a file that the operator had added to an `rsync -a` copy of another export.
- **Cause:** The peer linked the live files into its store, and then took those links as proof that it owned the whole tree.
- **Fix:** A link vouches only for its own file, except in a tree of 0.2, whose other files are [preserved](snapshot-adopted-copy-loses-files.md). The comparison of link counts is removed. The check is repeated just before the exchange. **Cost:** a moved export with an added file is refused until that file is taken out.
- **Test:** `e2e/scenarios/export/seeded-export-keeps-files.py`
