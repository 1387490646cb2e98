# The only copy of a plain package was deleted before its installation

- **Found by:** the model tester `client`; the symbolic link by the model tester `assumptions`.
- **Symptom:** Without a network, the repair failed after a failed dpkg, after `--download-only`, `autoremove` or unattended-upgrades, and if `/var/cache/apt` was a symbolic link.
- **Cause:** The hook kept the files only while a package was half-installed, and looked for dpkg's database through `/var/cache/apt/../..`. The method deleted a saved file before it knew whether it could use or replace it.
- **Fix:** The hook deletes a file once dpkg has that version or a later one. The method deletes only a corrupt or withdrawn one. It delivers none with `-o Dir=`, whose cache the hook does not know.
- **Cost:** The file of an installation that is never repeated stays until `apt-get clean`, as with stock apt.
- **Test:** `plain/failed-dpkg-keeps-plain-packages.py`, `half-installed-package-keeps-plain-file.py`, `symlinked-cache-keeps-plain-packages-for-repair.py`, `other-requests-get-published-file.py`.
