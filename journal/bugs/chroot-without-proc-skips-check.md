# A chroot without `/proc` skipped the check before dpkg

- **Found by:** a model tester.
- **Symptom:** With `DPkg::Chroot-Directory`, apt installed a withdrawn package from its cache.
- **Cause:** apt runs every hook inside the chroot, and the hook returned to its root only through `/proc`.
- **Fix:** [It walks up from the chroot](../hook-in-a-chroot.md), and fails if it cannot.
- **Cost:** Without `/proc`, each installation starts two to nine more processes. The command that apt prints after a refusal has about 1,000 characters.
- **Test:** `withdrawal/chroot-without-proc-is-checked.py`, `chroot-installation-obeys-overrides.py --without-proc`
