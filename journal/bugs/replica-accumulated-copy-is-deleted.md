# An accumulating copy of an export of 0.2 was accepted

- **Found by:** the model tester `replica`.
- **Symptom:** A new peer deleted the earlier package versions that `rsync -aH` without `--delete` had collected.
- **Cause:** The copy had also collected the old index objects, which listed every path.
- **Fix:** The tree's own index counts only if its marker was not copied with its modification time. A copy without times still looks like the original, so the peer first links every package that is not live into `.pkgswarm-preserved-NAME`.
- **Test:** `e2e/scenarios/export/accumulated-copy-is-preserved.py`
