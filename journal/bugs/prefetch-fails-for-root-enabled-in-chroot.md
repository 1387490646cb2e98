# Prefetch failed for a root that was enabled from inside

- **Found by:** an earlier model tester; it was a known issue of release 0.3.0.
- **Symptom:** With `--dpkg-status` in another root, the peer logged `The method driver … could not be found`.
- **Cause:** That root's settings name the launchers by their path inside it, and `apt-get --print-uris` starts each method.
- **Fix:** The query uses apt's own methods, of which it needs only the capabilities.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/prefetch-serves-root-enabled-in-chroot.py`.
