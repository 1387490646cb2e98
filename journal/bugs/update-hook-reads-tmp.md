# A file in `/tmp` became the configuration of a hook

- **Found by:** a model tester.
- **Symptom:** During `apt-get -c proxy.conf update`, or with a relative `APT_CONFIG`, a program that any user named in `/tmp/proxy.conf` ran as root.
- **Cause:** apt runs these hooks in `/tmp`, and they repeat its options for `apt-config`.
- **Fix:** They change to apt's working directory, or to `/` without `/proc`.
- **Cost:** None.
- **Test:** `apt/update-hook-reads-no-configuration-in-tmp.py`
