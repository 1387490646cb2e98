# A third-party archive could replace another repository's package

- **Found by:** the model tester `guards`.
- **Symptom:** An archive that was first in the sources, and pinned to -1, mapped the hash of a distribution's package to a forged plain form. dpkg installed it.
- **Cause:** apt downloads a version from its first source, whatever the pin. The method trusted that source's list alone.
- **Fix:** Every `Packages` list in apt's directory either vouches for the same form, or does not offer the version. Versions are compared as apt does, so `0:2` equals `2`. A package file on the command line turns plain packages off.
- **Cost:** The method reads each list that does not vouch once in a run; [the decision](../strict-plain-form.md) has the time.
- **Test:** `plain/pinned-archive-cannot-replace-other-package.py`, `aptmethod/plain/lists_test.go`.
