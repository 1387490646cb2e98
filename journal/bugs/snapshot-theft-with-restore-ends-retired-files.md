# The recovery from a theft, on a restored origin, ends genuine retired packages (open)

- **Found by:** the model tester `snapshot`.
- **Symptom:** After a restore, `rotate-key --offline --stolen` and a publish, a package that was published after the backup gets 404 and leaves the exports. With a backup of only the three key files, all retired packages end.
- **Cause:** The recovery keeps only the entries that the origin's own catalog has built.
- **No fix exists** for generations after the backup. Take two histories with a backup of generation 2: in one the lost origin signs generation 3, and in the other a thief signs the same bytes with the same key. The restored disk, the commands and every message are equal, so the answer is too. Retention requires 200 in the first history, and [the recovery](operator-jc12-forged-file-stays-answerable.md) requires 404 in the second. The origin chooses 404, and a publish of the file brings it back.
- **Not attempted:** the generations up to a backup of the three files. Its `state` names their index objects, but the backup lacks those, and other nodes need not keep them. A fix could therefore work only while some node has them. A backup of the whole state directory keeps these packages.
- **Test:** `e2e/scenarios/snapshot-theft-with-restore-ends-retired-files.py` (also `--key-backup`), which is expected to fail
- **Check:** The model tester `review2` found that the argument holds only for an automatic decision from pkgswarm's own keys. Trusting the archive key's signature, or letting the operator name the last genuine head, was not tried.
