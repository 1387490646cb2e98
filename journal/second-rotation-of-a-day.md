# The epoch of a second `rotate-key --stolen` in one day

## Problem

An epoch is 10^12 piece numbers, and numbers must stay below 2^53, so there are 9,007 epochs. `--stolen` took the day's number, or the next epoch if that was in use. Two rotations of one day therefore got D and D + 1. After a joint restore to before both, a third got D, and a stopped peer in D + 1 never followed. `recovery/stolen-rotation-never-repeats-epoch.py --twice` showed generation 37400008642 after 37500006234.

## No design has all three properties

1. A recovery starts above every number that the thief's certificate permits, without knowing which ones were signed.
2. No acknowledged generation is followed by a lower one, after any restore.
3. A recovery can publish at once, any number of times a day.

By 1, each recovery needs a range above the whole range of the previous certificate. That range must last for the key's life, and nodes of f16bded enforce only whole epochs, so it is one epoch. After a joint restore, the only input that differs from an earlier run is the clock. By 2, a rotation at time t must then reach at least the epoch of every run before t. Take n recoveries within one interval of time: the last is at least n - 1 epochs above the first. A restored rotation after them reaches that epoch from the clock alone, and can itself be the first of the next n. So the clock must advance by n - 1 epochs per such interval. With one more recovery each minute, 9,007 epochs last six days. A witness that is never restored removes the premise. The design excludes a witness service, but [the root key](#the-root-keys-record) needs none.

## Options

| Option | Gives up | Why it was not chosen |
|---|---|---|
| Peers order heads by (serial, generation), and leave a higher number for the new certificate's | 2, on peers too | A peer cannot tell a thief's head from a lost genuine one, so it would go backward from acknowledged generations. Peers of f16bded would stay blocked. This was the first plan, and was dropped before any code. |
| Every rotation of a day keeps the day's epoch | 1 | The thief can sign the epoch's last generation for a peer that no server sees, which is then blocked until a rotation of the next day. The thief can also use the piece numbers that the clock will give next. Peers end forged retired entries, and distrust index deltas, only at a change of the epoch. |
| The next epoch, but no head in it before its day | 3 | A thief could delay a security fix by a day. |
| Spare certificates for later epochs, kept at the origin | | The thief gets them too, so the next recovery must pass them, which is the same problem. |
| **Chosen first, and now the fallback:** the operator's flags select. `--offline --stolen`, the documented recovery from a theft, has 1 and 3. `--stolen` alone, the precaution after a restore, has 2 and 3. | See below | |

`--stolen` alone is also the remedy for a conflict and for a lost index, which need a new epoch. The origin records those in `damaged-epoch`, and the rotation then leaves the epoch. So it does if a known head is ahead of the clock.

## A thief's numbers cannot block a recovery

Let the stolen certificate have serial s and epoch e. Every node refuses a head beyond e (`Epoch.checkHead`). The recovery's serial and epoch are computed from certificates, which only the root key signs, and from the clock (`computeNextCertificate`): they are above s and e. Its roster sequence starts again. A higher serial replaces a state whatever its numbers, voters refuse the old key from then on, and the first reservation in the new epoch exceeds every ballot and piece number of e.

`TestThiefsNumbersCannotBlockLaterRotationsOfTheSameDay` repeats this five times with the highest sequence, generation and piece number. `recovery/second-theft-recovery-outranks-thief.py` does it with processes: generation 37500012914 followed the thief's 37480498448, also on a peer of f16bded, and the forged package got 404.

## The root key's record

The flags left two wrong answers, which an independent review reproduced with `second-theft-recovery-outranks-thief.py`:

| Case | With the flags alone | With the record |
|---|---|---|
| `--lost-recoveries`: a joint restore loses two recoveries | 37400014229 after 37500012916; the peer refuses release files | 37600014234 after 37500012919; the peer follows |
| `--online`: a second plain `--stolen`, and a thief's head that no server saw | 37400012922 after 37480498448; the peer stays with the thief | 37500012922; the peer follows |

The second broke a promise of f16bded, that the publish after `--stolen` exceeds every number that the thief could sign.

The proof above assumes that only the clock differs after a restore. But every certificate passes through the root key, which is kept offline, and so is in no server's backup. `rotate-key` now writes its result to `root.key.last-rotation`, as a certificate authority keeps a serial file, and continues above it. The file is a signed state, so a damaged one or another swarm's is ignored. With it, all three properties hold, also with reverted clocks.

A plain `--stolen` leaves the day's epoch only if the record has that epoch and lies outside the state directory. The first shows that the record persists, which it does not beside a key that is decrypted into `/dev/shm` each time. The second shows that a restore of the directory does not revert it. Otherwise the flags select as before. A read-only root key gives a warning, because it must not delay a revocation.

| Also examined | Result |
|---|---|
| k epochs a day | A restored rotation within one tick of two lost ones is still lower, so only the window shrinks, to 24 h / k. The 8,000 epochs, counted from 2026, end in 2036 for k = 2 and in 2031 for k = 4; for one an hour they have ended. |
| Fine epochs for generations only, which have room for 9 x 10^7 below 2^53 | f16bded derives both limits from one epoch, so a thief could sign piece numbers above 2^53. It also treats a later head with a lower next piece number as a conflict, so piece numbers need the same order as generations. |
| Reading the lost certificates from replicas, mirrors, the archive and peers | The first start already does (`findConflict`), and has the rotation repeated. The failing case has no such node running. |

## What remains

A joint restore loses two rotations of one day, no reachable node has them, **and** the root key in use lacks their record. The proof then applies: the next acknowledged generation is lower. A peer of the lost epoch keeps its generation, refuses release files and raises the alert until the recovery is repeated. `--lost-record` asserts that.

## Finer epochs, examined again for the release after 0.3.0

The proof needs only that the root key's record is lost, so no choice of epochs closes this case. Each option below was rejected by calculation; none was built.

| Option | Why it fails |
|---|---|
| An epoch each hour from now on | The 7,626 that remain of 8,000 last 318 days, and two recoveries within one hour still fail. |
| A second recovery takes a part of the day's epoch | Nodes of 0.3.0 enforce only whole epochs (`Epoch.checkHead`), so the thief outranks it on each of them. A 24th of an epoch also makes the number clock, and each wait for it, 24 times as slow. |
| A rotation without a record skips 8 epochs | The first rotation has no record either. It gets D + 8, the second D + 9, and the restored one D + 8 again. |

`--lost-record-order` is the expected failure.
