# A base behind an absolute symlink or a diversion was unusable

- **Found by:** the model tester `reports`.
- **Symptom:** The peer downloaded the delta, and then the whole package.
- **Cause:** `os.Root` refuses absolute links, and diversions were ignored.
- **Fix:** Each directory is resolved once within the root, with filepath-securejoin. `openat2` with `RESOLVE_IN_ROOT` was rejected, because systemd's `RestrictSUIDSGID` blocks that call. A diverted file is used if it has the expected size.
- **Cost:** One dependency, and one `lstat` for each component of a base's directories.
- **Test:** `delta-uses-base-behind-absolute-symlink.py`
