# Removal left the servers' sockets active

- **Found by:** the model tester `maintainer`.
- **Symptom:** After a removal and a reinstallation, a tracker with the optional socket unit failed until its start limit.
- **Cause:** `prerm` stopped only the peer's socket. After `daemon-reload` the others stayed active without a descriptor.
- **Fix:** `prerm` stops all three sockets, and `postinst` starts the enabled ones before the services. A socket that the `prerm` of an earlier release left active still needs a restart.
- **Test:** `e2e/scenarios/packaging/removal-deletes-server-socket.py`
