# An upgraded origin refused a changed installer image

- **Found by:** the model tester `archive`.
- **Symptom:** The next version of an unlisted `netboot-x86_64.tar.gz` that 0.2.0 had published blocked the archive.
- **Cause:** The name resembles a source package, and the section that 0.2.0 derived from the path counted as proof of a listing.
- **Fix:** A section that the path implies proves nothing, and only `Packages` and `Sources` make a file a package.
- **Test:** `e2e/scenarios/publish/upgrade-accepts-changed-installer-image.py`
