# Tests changed with the second fixes of the gateway's key and of plain packages

| Test | Change | Reason |
|---|---|---|
| `withdrawal/relayed-challenge-does-not-end-withdrawal.py` | The relay returns the key and all three signatures | Stricter. The one that it returned is now absent, so the script would have passed without a relayed signature. |
| `TestGatewayMustProveItsRecordedIdentity` | Release 0.3.0 is always accepted; two new relays are rejected | The design requires that a downgrade works. The new cases show that no relay obtains that signature. |
| `apt/origin-url-cannot-write-file.py` | New variant `--released-swarm-install` | `--install` alone ends at the origin's refusal. |
| `plain/pinned-archive-cannot-replace-other-package.py`, `plain/*-does-not-let-pinned-archive-vouch.py` | Their common functions are in `lib/forgery.py` | The assertions are unchanged. |
| `plain/lists_test.go`, `hold/hold_test.go` | They pass apt's start time, and the output path | The assertions are unchanged. |

`plain/installation-matches-stock-apt.py` keeps its exception for apt 3's `Fetched` line. apt omits every local file there, and the design makes
a plain package one. The script requires that exactly this line is absent, and `apt.md` and the changelog state it.
