# Contradictions in the documents of 0.2.0

A model's reading of the documents found 14 pairs of conflicting statements. The outcomes are model-labelled.

| Subject | Outcome |
|---|---|
| Withdrawals while the peer is stopped | Known ones apply. That a stopped peer learns no new one is a known issue. |
| A stale refresh after an acknowledgement | No tracker confirms the previous generation. The guarantees name the remaining case, a mirror. |
| Numbers that are used twice | The guide's exception is gone. What remains after a joint restore is a known issue. |
| P7 and its misses | P7 keeps its wording. The misses are known issues. |
| The exceptions of P6 | Both pages name the same three. |
| `sharing = "off"` | The debconf text says that it still downloads from peers. |
| `sharing = "lan"` | The help text covers both directions. |
| A mirror's signed rate | Fixed in the product: the rate applies to that mirror. |
| A ban for one corrupt file | Both statements held, because a peer verifies a piece before it uploads it. The security page says so. |
| The majority that a publish needs | The setup guide says that a restarted voter must catch up. That this blocks two of three is a known issue. |
| What rebuilding an origin needs | The guide names the tracker majority too. |
| What `clean` deletes | The command reference names relayed files too. |
| The status for a withdrawn file | Both pages name 404, and 410 for the apt method. |
| The delay behind an isolated peer | The desktop guide gives the time during a download too. |
