# A plain package had files that dpkg does not read

- **Found by:** the model tester `guards`, and the model tester `boundary`.
- **Symptom:** A `postinst` in a second zstd frame or xz stream ran as root, and a file in a second bzip2 stream was installed, although `dpkg-deb` shows neither. A package whose ar header dpkg refuses was installed.
- **Cause:** The libraries continue after the first stream, and the ar parser ignored the header's terminator.
- **Fix:** Only a strict archive with one stream in each member has a plain form. [The decision](../strict-plain-form.md) has the options.
- **Cost:** Packages with bzip2 or an xz filter have no plain form, and so no delta. The first `list-plain-hashes` reads every package again.
- **Test:** `plain/plain-form-installs-what-dpkg-reads.py`, `plain/plain-form-has-only-data-that-dpkg-reads.py`, `plainform/dpkg_test.go`, which also has skippable zstd frames.
