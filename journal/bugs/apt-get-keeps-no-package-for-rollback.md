# `apt-get` kept no package for a rollback

- **Found by:** the model tester `user`.
- **Symptom:** The previous version was not in the cache, where stock `apt-get` leaves it.
- **Cause:** An unset `APT::Keep-Downloaded-Packages` counted as false. It is true, except for `apt`.
- **Fix:** A download is plain only if the setting is false. A saved plain package is still reused, so that `apt-get --fix-broken install` repairs what `apt` began.
- **Cost:** `apt-get` rebuilds the published file by default, which takes longer.
- **Test:** `plain/apt-get-keeps-package-for-rollback.py`, `interrupted-dpkg-is-repaired-offline.py --apt-get`.
