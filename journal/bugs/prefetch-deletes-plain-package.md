# A prefetch deleted a plain package before dpkg

- **Found by:** the recorder with `--plain`, seed 17: 1 of 381 installations.
- **Symptom:** dpkg failed with `cannot access archive`, although the hook before it had hashed the file. The next run succeeded.
- **Cause:** A prefetch runs `apt-get dist-upgrade --print-uris` without locks. That deletes each file in apt's cache whose size is not the listed one,
  and so each plain package. The packaged service cannot write there; a peer that runs as root can.
- **Fix:** The query gets a private cache of symbolic links. An empty one would have prefetched what apt already has.
- **Limit:** Any other `apt-get --print-uris` by root during an installation has the same effect.
- **Test:** `plain/prefetch-keeps-plain-packages.py`: both packages are deleted without the fix.
