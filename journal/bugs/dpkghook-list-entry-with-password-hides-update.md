# A list entry with a password hides an update

- **Found by:** the model tester `dpkghook`.
- **Status:** Open; a known issue.
- **Symptom:** The first mirror of a list is down, and the second is ahead of the swarm and needs the password in `auth.conf`. `apt update` exits 0 with the swarm's older lists.
- **Cause:** `isNextMirrorAhead` starts its stock methods after `dropPrivileges`, so they cannot open `auth.conf`.
- **Why it is open:** The comparison interrupts each entry's method, so that a hung mirror blocks no other request. Methods with credentials would have to start before the number of entries is known. No fix was tried.
- **Test:** `e2e/scenarios/dpkghook-list-entry-with-password-hides-update.py`, an expected failure.
