# Claims that the receiver cannot verify

The security reference lists five things that another party can claim. For each, an honest party can send the same bytes at the same times, so any rule that refuses the liar refuses it too. Nothing here was built. The README's known issues link a test for each kind.

## A guessed site name

A member proves the name with one message that the tracker relays, and the receiver dials on that alone. Whoever sees the message can therefore test a guess offline: `openssl speed` gave 2.9 million HMACs a second on one loaded core.

| Option | Why it fails |
|---|---|
| A key derivation of 0.1 s | A list of 100,000 names still takes under 3 core-hours, once for the swarm. A contact has one proof, so members of 0.3.0 would no longer be recognized; sending both keeps the weak one. |
| A password-authenticated key exchange through the tracker | It is a new protocol. The tracker, which invents contacts at will, still tests one guess with each. |
| Refusing short names | It breaks configured sites, and a long name can be just as predictable. |

Only a name with enough entropy helps, which the manual asks for. A correct guess gives TLS handshakes with private addresses and a member's uploads, but no wrong byte.

## `X-Forwarded-For` from loopback

A proxy that appends the client's address, and one that passes a forged header unchanged, both send `X-Forwarded-For: A` from 127.0.0.1. The origin sees no difference.

| Option | Why it fails |
|---|---|
| Trusting loopback only with `--trusted-proxy` | Each proxy that follows the manual of 0.3.0 falls back to [64 transfers for the whole swarm](bugs/reverse-proxy-shares-limits.md). An operator who then passes the flag has the same gap. |
| Distrusting loopback after a request without the header | A health check or a local peer sends one, with the same result. |

Behind such a proxy, honest clients already share one address, because they send no header. The total limits still apply to the liar.

## A neighbor's priority

The priority follows from what the neighbor's user waits for, and since when. The uploader can observe neither. It limits the value (`TestClaimedPrioritiesAndRatesStayWithinTheirLimits`), and a budget for each ID would be refilled by a new ID. A budget for each address would slow every machine behind one NAT. [The storms with lying peers](../docs/internals/fault-testing.md#lying-peers) measure the harm.

## Withholding for under 30 s

An honest uploader may wait 10 s for its disk and 15 s in its upload queue before it sends a piece or closes the session. A shorter limit [bans honest peers](bugs/transfer-blocked-disk-bans-honest-peer.md). Adding up several sessions bans an uploader that stays overloaded, and a liar changes its ID. A ban is not what protects the download: only verified bytes postpone its fallback to the servers.

## One reporter in a small swarm

With one other machine, a liar that reports the archive's size looks like a machine that mirrors the archive. [A share of the total alone](swarm-account.md#liars) excludes the only machine of a trial. Receipts from uploaders would be a new protocol, and a liar can sign them for itself under a second ID.

## A replica's copy

The origin could ask for the hash of random pieces before it counts a copy. A replica can fetch those from any other server, or delete the file after its answer.
A full check would also make each publish read the replicas' disks.

## The list of withdrawn hashes under a low `ulimit`

There, only the shell and apt's own programs run, so a mirror's false line refuses a package. That mirror could also withhold it.

| Option | Why it fails |
|---|---|
| Prefer the origin's list to the mirrors' | Its URL may be http. A network, a portal or a truncated transfer could then hide a withdrawal that an https mirror has, which is worse than a refusal. |
| An OpenPGP signature, which gpgv or sqv verifies | Exporting mirrors and replicas derive the list from the signed state, and have no key. The scripts could not follow a rotation, whose certificate is not OpenPGP, so they would ignore every list after it. An earlier signed list would still undo an undo. |
| Verify the signed state with `openssl` | It is not installed everywhere, and the roster's binary format would need a second parser, in the shell. |
