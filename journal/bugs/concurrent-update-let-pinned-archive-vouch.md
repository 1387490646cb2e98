# An update during apt's prompt let a pinned archive vouch for a plain form

- **Found by:** the model tester `break-trust1`.
- **Symptom:** dpkg installed the forged plain form of an archive that is pinned to -1.
- **Cause:** The method checked the present lists, in which the distribution no longer offered the version that apt had selected.
- **Fix:** There is no plain form if the lists directory has changed since apt's process started. The hook protocol and the method's configuration do not say which lists apt has read.
- **Cost:** `apt upgrade --update`, a concurrent update, and an apt without `/proc` get published files.
- **Test:** `concurrent-update-does-not-let-pinned-archive-vouch.py`.
