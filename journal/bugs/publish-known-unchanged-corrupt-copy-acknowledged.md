# A publish acknowledged an unchanged file whose stored copy had rotted

- **Found by:** the model tester `publish`.
- **Symptom:** The copy rots after its import, a later publish exits 0, and the archive is deleted before any verification. The file is then lost.
- **Cause:** Without `--verify`, a publish did not read the copies of unchanged files.
- **Rejected argument:** The same bit can flip just after a read, so no fix was made at first. But exit code 0 states that the files are durable at that moment, and an operator may delete the archive because of it.
- **Fix:** Each publish hashes the stored copy of every file in the archive, bypassing the page cache, and imports a corrupt one again.
- **Cost:** A publish reads the archive's size from the store: about 3.6 s of processor time for 2 GB. A large archive therefore misses the limit of `pkgswarm-bench publish-time`, and must stay unchanged for longer. 90 GB were not measured.
- **Test:** `e2e/scenarios/publish/corrupt-unchanged-copy-is-not-acknowledged.py`. `publish-corrupt-unchanged-copy-is-repaired.py` no longer publishes before its request and its scrub, which would have nothing left to repair. `TestVerifyingPublishFindsTheCorruptCopyOfARetiredFile` covers what `--verify` adds.
