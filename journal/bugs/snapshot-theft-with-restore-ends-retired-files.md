# The recovery from a theft, on a restored origin, ends genuine retired packages (partly open)

- **Found by:** the model tester `snapshot`.
- **Symptom:** After a restore, `rotate-key --offline --stolen` and a publish, a package that was published after the backup gets 404 and leaves the exports. With a backup of only the three key files, all retired packages end.
- **Cause:** The recovery kept only the entries that the origin's own catalog had built, and a restore reverts that catalog.
- **Fix:** Each publish records its live entries in `ARCHIVE/.pkgswarm/published-entries`, and the recovery keeps those too. The recovery already trusts the archive, and a signing key cannot write there. The archive's signed head would not do: it can descend from a thief's, and list the thief's files as retired.
- **Cost:** One more scan of the catalog per publish, and 32 bytes per retained entry in a file that mirrors copy. A thief who could write to the archive can add entries, so the guide says to delete the file then.
- **Still open** if the archive has no such record: it was lost too, has no `.pkgswarm/`, or release 0.2 published the package during a downgrade. Take two histories with a backup of generation 2: in one the lost origin signs generation 3, and in the other a thief signs the same bytes with the same key. The restored disk, the commands and every message are equal, so the answer is too. Retention requires 200 in the first history, and [the recovery](operator-jc12-forged-file-stays-answerable.md) requires 404 in the second. The origin chooses 404, and a publish of the file brings it back.
- **Not attempted:** Trusting the archive key's signature, which needs each generation's apt indexes, or letting the operator name the last genuine head.
- **Test:** `e2e/scenarios/recovery/theft-with-restore-keeps-retired-files.py` (also `--key-backup`; `--lost-archive` is expected to fail), `operator-jc12-forged-file-stays-answerable.py --restore`, `TestArchiveRecordsOnlyItsOwnRetainedEntries`
