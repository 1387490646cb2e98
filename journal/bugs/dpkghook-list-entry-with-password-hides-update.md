# A list entry with a password hides an update

- **Found by:** the model tester `dpkghook`.
- **Symptom:** The first mirror of a list is down, and the second is ahead of the swarm and needs the password in `auth.conf`. `apt update` exits 0 with the swarm's older lists.
- **Cause:** `isNextMirrorAhead` starts its stock methods after `dropPrivileges`, so they cannot open `auth.conf`.
- **Fix:** If an entry answers with a 4xx status or with no release file, `fetchFile` repeats the request through the redirects' stock methods, which have opened `auth.conf`. An entry that never answers occupies only its temporary method; one that hangs after the refusal [hides later entries](container-hung-list-entry-hides-update.md).
- **Cost:** With credential files, one more request for such an entry, and its server sees one request without the password, as before.
- **Test:** `e2e/scenarios/apt/list-entry-with-password-shows-update.py`.
