# The query missed a withdrawal that a server had

- **Found by:** the model tester `dpkghook`.
- **Symptom:** A package is withdrawn while the peer is stopped. apt installs it in a chroot without `/proc`. `apt-get download` delivers it if the origin is down and the mirror needs the password in `auth.conf`.
- **Cause:** The hook passed `apt-get indextargets` a configuration file below `/proc`, and so found no mirror. `handlePeerFailure` starts its stock methods after `dropPrivileges`, so they cannot open `auth.conf`.
- **Fix:** `ListSourceURIs` passes its settings as options. After a refusal or a login page, the query [repeats its request with credentials](dpkghook-list-entry-with-password-hides-update.md).
- **Cost:** With credential files, one more request to a server that refuses the first. That request [left a connection open](container-query-keeps-mirror-connection.md).
- **Test:** `e2e/scenarios/withdrawal/query-finds-reachable-withdrawal.py` and `method-query-needs-proxy-password.py`.
