# An export that was ahead of a held peer kept corrupt files

- **Found by:** the [review of replaced tests](../replaced-tests-after-0.2.1.md).
- **Symptom:** After the restore of a backup that was on hold, corrupt exported files stayed until `unhold`.
- **Cause:** The catalog does not describe that export, so `verify` and the scrub refused it.
- **Fix:** They stage the exported generation from the export's own index objects without a commit, and remove each file that differs from it. Objects and the signed state verify themselves. Linking the export into the store was rejected: the held catalog protects none of those files, and their eviction would delete exported objects.
- **Cost:** Such a verification hashes the whole export. Nothing is restored before `unhold`. A retired file that neither the held catalog nor the publisher lists has no known hash, and stays. Without a signed head or an intact index, no package is checked, which the error says.
- **Test:** `export/held-restore-is-verified-after-unhold.py`.
