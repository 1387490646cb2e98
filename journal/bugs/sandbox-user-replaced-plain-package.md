# `_apt` could replace a plain package while dpkg ran

- **Found by:** the model tester `break-trust1`.
- **Symptom:** dpkg installed unsigned content after every check.
- **Cause:** apt neither moves nor chowns a local file, and `archives/partial` belongs to `_apt`.
- **Fix:** The installation's hook gives that directory to root; apt returns it when it next locks the cache. Until the hook, `_apt` can still alter the file. With stock apt, it can likewise keep a descriptor of any download. Hashing the files again in the hook would not stop such a descriptor, and needs lists that an update may have replaced.
- **Cost:** One `chown`.
- **Test:** `plain-package-is-not-writable-by-sandbox-user.py`.
