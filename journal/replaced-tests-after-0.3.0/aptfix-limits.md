# Tests of pins and of lists that are ahead

| Test | Change |
|---|---|
| `withdrawal/withdrawn-recommendation-keeps-other-upgrades.py`, `apt/upgrade-succeeds-after-update-beside-empty-origin.py` | Each lost its markers. |
| `withdrawal/withdrawal-keeps-security-upgrades.py` | `--security` lost its marker. The new variant `--apt` shows what remains. |
| `apt/mirror-list-upgrade-fits-on-disk.py` | `--other-repository` lost its marker, and `--slow-method` is new. |
| `TestReturnLeavesOnlyTheMirrorsReleaseFiles` | It is now `TestReturnLeavesOnlyTheMirrorsFilesUnlessAptDownloadsNoIndex`. It compares the whole directory after the update instead of before it, because the saved lists and the record stay until then. |
