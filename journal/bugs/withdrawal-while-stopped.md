# A stopped peer misses a withdrawal (partly open)

- **Found by:** the model tester `client`.
- **Symptom:** apt installed a package that was withdrawn after the peer had stopped.
- **Cause:** Only the peer received and verified the signed state.
- **Fix:** If the peer fails its health check, the hook that precedes dpkg fetches and verifies the state of the origin and two mirrors.
  Downloads start without delay, as before. The cost is up to three requests and 0.8 s for each installation, from a machine whose peer is stopped.
- **Open:** `apt-get download`, a container without the state directory, and servers that do not answer in time. No complete fix exists:
  1. The answers to stock apt's requests do not differ with a withdrawal: it changes no signed list, and a static mirror keeps the package.
     The method would need a request of its own.
  2. apt would have to wait for that answer before it completes a download, but with a stopped peer it must use its mirror without delay,
     also on a machine that reaches no other server. Without the wait, the result would depend on a race.
  3. Only apt's mirror is known to be reachable. It need not have `.pkgswarm/`, and its copy may be older than the withdrawal.
- **Test:** `e2e/scenarios/client-jc1-withdrawal-while-stopped.py`; `--download` is an expected failure.
