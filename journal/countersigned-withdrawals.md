# Withdrawals that outlive their signing key

## Problem

A higher certificate replaces a state as a whole, because a revoked key can still sign. After a joint restore and a rotation, a withdrawal that only a stopped peer had was therefore lost (`recovery/rotation-after-joint-restore-keeps-withdrawal.py --stopped-peer`: the origin had 0 withdrawals). An earlier entry called this impossible. It is not: voters know whether a key is revoked.

Separately, a merge lost a withdrawal after one undo and 513 other changes (`recovery/merge-keeps-withdrawal.py`: 513 of 514).

## Where the countersignatures travel

| Option | Result |
|---|---|
| A fourth document in the state | Nodes of f16bded refuse trailing bytes. |
| A field in each protocol | Mirrors, the archive and nodes of f16bded would drop it. |
| A second roster, signed after the voters have stored the first | A peer can stop between the two. |
| **In the roster's extension, collected before the roster is signed** | Every existing path carries them. It costs one exchange for each confirmed change, and 64 bytes for each voter. |

Voters sign a digest of the withdrawals, not the roster. A signature of the whole roster would be lost with the first change during an outage, which is when a joint restore is likely. The roster encodes the signed set as its difference from the current list.

Signatures are checked against the current voters, because the old roster's may be a thief's. A thief can still collect countersignatures before the revocation and release them later. Refusing rosters below the last sequence that the rotation saw would stop that, but would lose a genuine withdrawal after a restore, an edit and a rotation. So `--discard-missed-withdrawals` instead signs a minimum serial into the roster.

Before the new key's release, withdrawals from servers, peers and the archive carry over without countersignatures, as before. The thief could have had them countersigned until then, so requiring it would only lose those of an outage or of f16bded.

## The merge

A roster keeps 512 change times. Once it has dropped the time of a removal, an absent withdrawal may have been undone or never seen.

| Option | Result |
|---|---|
| Drop the times of removals last | Passes the script, but fails with 513 undos, and an old roster fills with expiries. |
| In doubt, withdraw | Any stale mirror would revert old undos. |
| The times of the last 64 commands | Fails with 65 commands. |
| **The ranges of time in which each process of the origin changed the roster, 32 at most** | A lost change lies between two ranges. The unit test makes 1,200 later changes. |

Exact ancestry needs unbounded space. The limit that remains needs 512 later changes and either 32 later processes that changed the roster, or a concurrent second origin.

## A thief's roster

`--stolen` certified the swarm's newest roster. Making it always start from the state directory does not help, because a running origin follows the thief's roster. The origin now keeps `own-state`, which advances only with the operator's commands on a roster that has no foreign change, and the rotation refuses any other difference than added withdrawals. Its retired paths stay trusted: distrusting them by default would lose genuine files after a restore, for which the manual recommends that command.

## The two losses that remain

**A withdrawal without countersignatures, after a rotation.** A stopped peer returns with a roster that only the revoked key has signed. A thief can produce the same bytes after the revocation. A node that accepts them lets a stolen key withdraw any package for ever, and a node that refuses them loses the genuine withdrawal. Countersigning cannot be required, because a withdrawal must work without a majority. Signing with a second key at the origin changes nothing: the thief gets it too. `rotation-keeps-withdrawal-of-an-outage.py` is the expected failure.

**A merge after 512 changes and 32 processes.** A returning roster has a withdrawal that the current one lacks. Only the current roster can say whether it was undone or missed. Each of n earlier withdrawals can be either, independently, so an exact answer needs n bits, and nodes of 0.3.0 refuse an extension above 128 KiB, 512 change times or 32 ranges.

Keeping each removal's time until its expiry does not bound n. An undone withdrawal has no expiry, and an expiry is itself a removal, after which a stale roster must not bring the hash back. Dropping the times of removals last, as tried above, moves the limit to 512 removals, which one `withdraw --expire` can reach. The origin could decide an old hash from its catalog, but peers and trackers of 0.3.0 do not forward a roster in which they see no missed change. `TestMergeKeepsAMissedWithdrawalAfterManyProcessesOfTheOrigin` is the expected failure.
