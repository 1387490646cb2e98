# An interrupted dpkg lost its plain package

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** dpkg was killed after it had replaced a package's files. Without a network, apt could not repair the half-installed package, as stock apt does from its cache (P3, P6).
- **Cause:** apt deletes a cached file of the wrong size, and the hook after dpkg deleted it too. The stored deltas were to replace it, but their base was the files that dpkg had replaced.
- **Fix:** The method keeps a second link in `partial`, and the next installation copies and hashes it like a response of the peer. The hook deletes nothing while a package requires reinstallation.
- **Not chosen:** Linking the file again. apt has made root its owner, so the method's user may not.
- **Limit:** `--no-download` starts no method, which is a known issue. Like stock apt, the method does not synchronize the file.
- **Test:** `e2e/scenarios/plain/interrupted-dpkg-is-repaired-offline.py`.
