# A large file that was corrupted during its download was committed and exported

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** One byte near the start of a partial file of 72 MB was inverted, or 1 MiB was zeroed, after 45 MB had arrived. The peer listed the
  file as complete and exported the wrong bytes. f16bded fetched it again. The gateway sent no wrong byte.
- **Cause:** 45781bdf hashed the start of a file while it arrived, and the commit never read that part again. On a slow link it is hours old by then.
- **Fix:** Each segment's CRC-32C is computed with its hash. The commit compares the segments on all cores while it hashes the rest.
- **Cost:** One more read and two CRC passes: by the rates in [fast links](../fast-links.md), about 0.2 CPU seconds for each GB. This is computed, not measured.
- **Rejected:** Comparing the file's times, because a disk fault does not change them.
- **Test:** `TestCorruptionOfAHashedPrefixFailsTheCommit` in `internal/storage/store`.
