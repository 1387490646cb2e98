# `dpkg-reconfigure` corrupted an edited drop-in

- **Found by:** the model tester `admin`.
- **Symptom:** With a file in UTF-16 or without a final newline, the answer `sharing=off` was lost or the file became invalid TOML.
- **Cause:** `postinst` and `config` searched and appended ASCII bytes.
- **Fix:** Both read the file through the daemon's decoder (the hidden command `decode-text`), and `postinst` replaces it atomically. A first attempt only added the missing newline.
- **Test:** `e2e/scenarios/packaging/reconfigure-keeps-drop-in-valid.py`
