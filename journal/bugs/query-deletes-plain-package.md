# A query of apt deleted the plain packages of a running upgrade

- **Found by:** the model tester `client`.
- **Symptom:** After `apt-get --simulate upgrade`, `--print-uris` or python-apt's `required_download`, dpkg failed with `cannot access archive`.
- **Cause:** apt deletes a file of another size at its cache path, without a lock.
- **Fix:** The method reports another file name in `archives/partial`. [The decision](../plain-package-location.md).
- **Cost:** dpkg prints another path, and apt 3 omits the file from its line `Fetched`.
- **Test:** `plain/query-keeps-plain-packages.py`.
