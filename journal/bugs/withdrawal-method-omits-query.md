# The method left its query to a hook that never ran

- **Found by:** earlier checks, and the model testers `client`, `client2` and `assumptions`.
- **Symptom:** While the peer was stopped, `unattended-upgrade --download-only` got a withdrawn file, an undone one stayed refused behind a proxy with a password, and lists that were ahead gave 404 without the reason. With `DPkg::Chroot-Directory`, withdrawals and holds did not apply, and after `#clear DPkg::Pre-Install-Pkgs` missed withdrawals did not. `apt-get download` delivered a withdrawn file from a private `file:` source with only SHA-512 hashes.
- **Cause:** The method assumed a hook unless it recognized a mere download, and opened `auth.conf` only then. apt runs hooks inside the chroot. The method ignored the sandbox user that apt sets for one scheme, so it could not hash the file.
- **Fix:** The method omits the query only for `apt` and `apt-get` with the hook, and without `--download-only` or a chroot. `doctor` reports a missing hook. It opens `auth.conf` except in an update, queries after a server's 404, and takes the scheme's sandbox user. The hook returns to apt's root through `/proc`.
  A query in both the method and the hook was rejected: it would double the 0.8 s by which an isolated machine may be delayed.
- **Cost:** Other frontends query once more for each host. With `auth.conf`, an installation starts one idle method for each server.
- **Tests:** `e2e/scenarios/withdrawal/library-download-refuses-missed-withdrawal.py`, `undone-package-installs-behind-password.py`, `missed-withdrawal-shows-reason.py`, `cleared-hook-hides-no-withdrawal.py`, `chroot-installation-obeys-overrides.py`, `withdrawal-applies-to-private-file-source.py`.
