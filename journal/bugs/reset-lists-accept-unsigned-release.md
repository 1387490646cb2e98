# A hold and `apt disable` let a signed `trusted=yes` source become unsigned

- **Found by:** a model tester.
- **Symptom:** The next update accepted an unsigned release file.
- **Cause:** apt knows that a source was signed only from its `InRelease` or `Release.gpg` in the lists, which both deleted.
- **Fix:** They leave an empty `Release.gpg` if the release to which apt returns is signed: the held one, or one that the mirror has given. Leaving it always failed the next update of an archive that had only just started to sign. A backdated `InRelease` would also keep apt's comparison of `Codename`.
- **Cost:** If the very first update went ahead of a mirror without `InRelease`, nothing shows that the mirror signs, and no file stays.
- **Test:** `apt/deleted-lists-keep-signer-restriction.py --unsigned` and `--held-unsigned`, `apt/reset-lists-accept-archive-before-signing.py`
