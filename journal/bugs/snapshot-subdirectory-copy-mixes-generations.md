# An rsync of a subdirectory copied two generations

- **Found by:** the model tester `snapshot`.
- **Symptom:** It exited 0 after two switches, with files of both.
- **Cause:** An exported tree was reused for a later generation. Only its root was replaced.
- **Fix:** No directory that has been exported is reused. The previous tree is deleted at the next switch, and a new spare tree is linked. **Cost:** each switch deletes and links a whole tree after its exchange. With 20,000 files on a loaded machine, one run of `BenchmarkExport` took 9.2 s for a switch, against 1.9 s before. The export changes before that work, and `status` after it.
- **Test:** `e2e/scenarios/export/subdirectory-copy-has-one-generation.py`
