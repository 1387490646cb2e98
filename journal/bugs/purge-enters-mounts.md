# A purge deleted across mounts without `/proc`, and in a mounted settings directory

- **Found by:** a model tester.
- **Symptom:** The operator's files in a bind mount at or below `/etc/pkgswarm/archives` were deleted.
- **Cause:** `postrm` continued without the list of mounts, and looked only for those below the directory.
- **Fix:** It deletes nothing without that list, or in a settings directory that is a mount, and names what it has kept.
- **Cost:** A purge in a chroot without `/proc` leaves the peers' files.
- **Test:** `packaging/purge-without-proc-enters-no-mount.py`
