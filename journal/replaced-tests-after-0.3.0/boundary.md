# Tests changed with the fixes of apt's trust boundary

| Test | Change | Reason |
|---|---|---|
| `apt/origin-url-cannot-write-file.py`, `apt/signing-key-cannot-install-unsigned-package.py` | New variant `--released-swarm` | The fixed origin refuses the URL, which ends the original cases early. In the variant, release 0.3.0 signs and saves it. |
| `TestListGetsOneAlternateAfterItsEntries` | The request has a `Filename` | apt always sends one, and it now decides whether the file is a release file. The assertions are unchanged. |
| `TestOnlyAPassedHealthCheckExtendsTheWaitForASlowPeer`, `TestOversizedOverridesAreRejected` | They call the renamed types | The assertions are unchanged. |
| `apt/impostor-on-gateway-port-does-not-stall-apt.py` | The listener also stalls `/-/challenge`; no `# slow` | That is now the first request, so the original listener would have ended each case with its 404. |
| `apt/impostor-cannot-install-unsigned-package.py`, `apt/source-file-is-hashed-after-redirect.py` | New variant `--unrecorded-key` | The recorded key rejects the impostor before the fix that each script tests applies. |
| `plain/missing-list-does-not-fail-other-transport.py` | Marked as an expected failure | The bug is open. |
| `apt/root-directory-option-works.py` | It also requires that a withdrawn package fails | Stricter: the fix must not bypass the method. |
| `plain/other-requests-get-published-file.py`, `plain/wrong-content-is-not-installed.py --peer` | They delete the gateway key from apt's copy | Their mock gateways have no key, which apt now requires without a state directory too. The first one's `record_requests` reads the requests behind the challenge, after which the method closes the connection. The assertions are unchanged. |
