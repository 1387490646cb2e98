# Under a low `ulimit`, a download without a SHA-256 hash was not checked

- **Found by:** reading; it was a documented limit.
- **Symptom:** `apt-get download` delivered a withdrawn file whose index has only SHA-512 hashes.
- **Cause:** The launcher sees only apt's requests, and compared their SHA-256 hash.
- **Fix:** If any withdrawal exists, it downloads such a file with `apt-helper`, hashes it, and then passes the request on or refuses it. A filter of the method's answers would cost every download another process.
- **Cost:** Those downloads run one at a time, with one more request each.
- **Still open:** Under such a limit the fetched list is unsigned, because a base system has no program that verifies Ed25519, and a held apt fails. Neither delivers a withdrawn file. `low-limit-passes-permitted-package.py` shows both.
- **Test:** `e2e/scenarios/withdrawal/script-hashes-download-under-limit.py`.
