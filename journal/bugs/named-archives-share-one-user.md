# The packaged peers of several archives could control each other

- **Found by:** reading.
- **Symptom:** A compromised peer could use the others' control sockets, and read their gateway keys.
- **Cause:** The unit template runs every instance as `pkgswarm-peer`.
- **Fix:** `join --name` creates a system user, and names it in a drop-in file of that instance. systemd gives it the state directory.
  `DynamicUser` moves that directory below `/var/lib/private`, which `_apt` cannot enter. A secret for the control socket would be readable by the same user. Neither was built.
- **Cost:** One user for each named archive, which stays after `leave`. An archive of release 0.3.0 gets it only when `join` is repeated, and not if it has an export or a key, whose owner would have to change.
- **Test:** `packaging/named-peer-has-own-user.py`. `packaging/test/guest/upstream` has the check too. Under systemd, only its join, a repeated join, an installation and the purge were run, and passed; the whole script timed out earlier on a loaded host.
