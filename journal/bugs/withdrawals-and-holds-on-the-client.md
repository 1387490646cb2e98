# Withdrawals and holds on the client

The rules are in [one withdrawal check](../one-withdrawal-check.md) and [holds on apt's lists](../holds-on-lists.md). Scripts are in `e2e/scenarios`.

| Symptom | Cause | Script |
|---|---|---|
| A withdrawn package installs while the origin is down, or a restored one is refused | The trackers were not asked | `withdrawal/query-finds-withdrawal.py`, `lagging-mirror-keeps-undo.py` |
| It installs with a full `/tmp` | A local failure counted as "nothing is withdrawn" | `withdrawal/withdrawn-package-is-refused-without-tmp.py` |
| It downloads under a low `ulimit`, from `file:`, or from an isolated peer's store | Those paths had no check | `withdrawal/script-fetches-withdrawals-under-limit.py`, `file-mirror-obeys-overrides.py`, `isolated-peer-refuses-withdrawn-file.py` |
| A held peer serves it after the expiry | An expiry looked like an undo | `withdrawal/withdrawal-outlasts-expiry.py` |
| A plain HTTP client gets it for 5 s after an outage | A query that failed at once suppressed the next for 5 s. The pause is now 7 times the query's duration. | `withdrawal/request-after-outage-refuses-withdrawn-file.py` |
| A held machine installs a later version | The hold was enforced by URL | `withdrawal/hold-covers-every-transport.py`, `hold-survives-stopped-peer.py`, `nested-repository-obeys-hold.py` |
| A second `apt enable` gives the first archive's URL to another swarm | It kept the URLs and replaced the gateway | `apt/second-archive-keeps-first.py` |
| Prefetch uses clear text after an unreadable source changes to https | Only a request for an index recorded the scheme, and apt keeps its lists after such a change | `apt/private-source-is-not-prefetched-in-clear-text.py --changed-source` |

The window after a resume did not reproduce: `withdrawal/resumed-peer-checks-queued-request.py` and `stale-peer-refuses-withdrawn-file.py --suspension` pass.
