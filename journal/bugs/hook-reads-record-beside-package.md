# The hook read another user's file beside a package

- **Found by:** the model tester `boundary`.
- **Symptom:** A FIFO `/tmp/partial/hello.deb.published-sha256` hung `apt-get install /tmp/hello.deb`, and a regular file made apt refuse the package.
- **Cause:** The hook looked for the record of a plain package beside any path.
- **Fix:** The name of a plain package has the published hash. There is no record.
- **Cost:** None.
- **Test:** `foreign-fifo-does-not-stall-apt.py`, and its variant `--record`.
