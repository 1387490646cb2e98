# The hook took the `/proc` of another PID namespace for its own

- **Found by:** a model tester.
- **Symptom:** In a root entered with `unshare --fork --pid chroot`, apt installed a withdrawn package from its cache.
- **Cause:** `/proc/$PPID/root` was the root of an unrelated process, so the hook looked for the package there.
- **Fix:** The hooks use `/proc` only if `/proc/self` is their own process ID.
- **Cost:** None.
- **Test:** `withdrawal/hook-checks-chroot-with-foreign-proc.py`
