# The check under a low `ulimit` showed a proxy's password

- **Found by:** the model tester `guards`.
- **Symptom:** Every user could read the password in the command line of `apt-helper`.
- **Cause:** The script passed each `Acquire::` setting as an argument.
- **Fix:** It writes them to a file of mode 0600, in a directory that the sandbox user cannot change. Values stay percent-encoded, so those with a space or a `%`, which it used to drop, now apply.
- **Cost:** Two more short processes.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-check-hides-proxy-password.py`.
