# A replaced file of an export kept withdrawn content

- **Found by:** a model-run [independent check](../independent-checks.md) of the preservation of replaced files.
- **Symptom:** Another program replaced an exported package with an equal copy, which was then withdrawn. The peer moved it to the preserved directory, where it stayed.
- **Cause:** A running peer decided by the inode alone. The scan at a start also compares the content.
- **Fix:** Both delete a file whose content is stored or withdrawn.
- **Test:** `TestReplacementWithWithdrawnContentIsNotPreserved`.
