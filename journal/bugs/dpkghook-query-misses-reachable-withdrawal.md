# The query missed a withdrawal that a server had

- **Found by:** the model tester `dpkghook`.
- **Status:** Fixed without `/proc`; the case with a password is a known issue.
- **Symptom:** A package is withdrawn while the peer is stopped. apt installs it in a chroot without `/proc`. `apt-get download` delivers it if the origin is down and the mirror needs the password in `auth.conf`.
- **Cause:** The hook passed `apt-get indextargets` a configuration file below `/proc`, and so found no mirror. `handlePeerFailure` starts its stock methods after `dropPrivileges`, so they cannot open `auth.conf`.
- **Fix:** `ListSourceURIs` passes its settings as options.
- **Why the rest is open:** Every method would have to start the query's processes before it knows that it needs them. Its existing ones cannot serve, because the query ends by interrupting its processes. No fix was tried.
- **Test:** `e2e/scenarios/dpkghook-query-misses-reachable-withdrawal.py`, an expected failure except with `--no-proc`.
