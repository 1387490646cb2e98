# The query for missed withdrawals had gaps

- **Found by:** the model tester `client`; these cases remained after [the first fix](withdrawal-while-stopped.md).
- **Symptom:** apt accepts a package that was withdrawn while the peer was stopped.
- **Test:** `e2e/scenarios/withdrawal/query-finds-withdrawal.py`, with the variants below.

## `--download-only`: fixed

- **Cause:** The method left files in apt's cache to the hook, which runs only before dpkg.
- **Fix:** With `APT::Get::Download-Only`, the method makes the query itself.
- **Cost:** With a stopped or hung peer, such a download sends the origin and the mirror one more request. It waits up to 0.8 s for a silent origin, or 4 s if the mirror is silent too.
- **Limits:** A program that only downloads through libapt, such as `unattended-upgrade --download-only`, need not set that option. The hook refuses the later installation.

## `--container` and `--gateway-only`: fixed

- **Cause:** Without the state directory, the hook had no root key with which to verify a server's state.
- **Fix:** `apt enable` records the swarm's name, root key and origin URL beside its scripts. It takes them from the state directory, or else from the gateway, which now serves them.
- **Cost:** `apt enable` waits up to 4 s for a hung gateway. With a stopped peer, an installation in a container makes the same query as one on a host.
  With a stopped peer and a hung origin, a container now asks that origin for a file that its mirror lacks, and reports the mirror's 404 after 44 s instead of 0.1 s (measured once by the model tester `container`).
- **Limits:** The container trusts the gateway's answer at that time, as it trusts the gateway's withdrawals. It has no saved state, so it cannot reject an older roster or a revoked signing key; either can only [refuse a package](container-lagging-mirror-reverts-undo.md) or omit a withdrawal.
  The method makes no query there, because the differential test requires exactly stock apt's requests from such a machine. So a mere download misses the withdrawal (`--container-download`).

## Cases without a fix

| Variant | Why |
|---|---|
| none | The peer and the origin are down, and the mirror has not synchronized. Every answer that the machine gets is identical to that without a withdrawal. Refusing in both cases would fail every upgrade during an origin outage with a stopped peer (A3). |
| `--early-enable` | The machine has no root key. Trusting an unverified state would let any mirror block packages of other repositories, by their hashes. Running `apt enable` again ends this case. |
| `--ulimit` | Go's runtime cannot start in that address space, and only pkgswarm can verify a state. Refusing every installation would break apt where it works without pkgswarm. [A filter in Perl was reverted](recheck-process-limit-downloads-withdrawn-file.md). A verifier in another language is possible in principle, and was not tried. |
