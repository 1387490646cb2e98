# A stopped peer misses a withdrawal (open)

- **Found by:** the model tester `client`.
- **Symptom:** apt installed a package that was withdrawn after the peer had stopped.
- **Cause:** Only the peer receives and verifies the signed state. A withdrawal changes no signed list, and a static mirror keeps the package.
- **Failed attempt:** In 2fa412b, the hook that precedes dpkg asked the origin and two mirrors for up to 0.8 s if the peer failed its health check.
  That refused the plain case. But it [bypassed a proxy](retries-hook-skips-own-mirror.md) set with `apt-get -o` (A1), ignored `CaInfo` and
  `auth.conf`, contacted servers on `apt remove`, and [trusted a starting peer](retries-hook-trusts-starting-peer.md), so it was undone.
- **Open:** Installations and `apt-get download`. The attempt also missed `apt-get download`, containers without the state directory,
  a `ulimit -v` too low for pkgswarm, and servers that answer late.
- **Not tried:** A bounded query through apt's stock method, with the effective configuration from version 2 of the hook protocol, and the same
  query in the method for downloads. It would be partial: apt's mirror may be the only reachable server, and may lack the current `.pkgswarm/`.
- **Test:** `e2e/scenarios/client-jc1-withdrawal-while-stopped.py`, an expected failure with each variant.
