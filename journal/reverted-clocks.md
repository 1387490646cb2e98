# Piece numbers after a restore that also reverts the clocks

## Problem

After a joint restore, the next numbers come from the clock. If a snapshot has reverted most clocks too, and no reachable node has the lost heads, the servers repeat an earlier run exactly, and can repeat its piece numbers. Only randomness, or a record outside the servers, differs.

## A random gap

Each row is 8 runs of the set-up of `recovery/reverted-clocks-never-corrupt-files.py`: a swarm of 3 years, whose clock gives 1,170 numbers a second, and a lost publish of 5,500 pieces. The reverted clocks are aimed at that publish. Without a gap, the script asserts that this repeats the numbers.

| Gap in the piece numbers of a jump | Reverted clocks | Right clocks |
|---|---|---|
| None | Repeats | All 8 above the lost numbers |
| Up to 10^7, signed at once | 0 of 8 repeat | **6 of 8 below the lost numbers** |
| Up to 10 s of the clock, awaited | 3 of 8 repeat, and all 8 raise the alert | Not run; it keeps the order, and adds up to 10 s to the publish |

The two requirements exclude each other. With right clocks, a jump at time t must exceed every number signed before t, knowing only t. So no head may be ahead of the clock, and a gap must be awaited. A repeat then has a probability of about (lost + new pieces) / gap: for 10^-3 with 10,000 pieces, the gap is 10^7, or up to 2.4 hours of waiting after each power failure. A faster clock does not fit: it already uses 90% of an epoch.

A gap that is not awaited puts the numbers ahead of the clock, so each restore in the next hours falls back to the random step, and often lands below the lost head. It trades a certain guarantee with right clocks for a probable one with wrong clocks. The random step therefore stays where the numbers in use prove the clocks wrong.

## Decision

No gap. [The root key's record](second-rotation-of-a-day.md#the-root-keys-record) is outside the servers, so `rotate-key --stolen` now gives an unused epoch and a later serial whatever the clocks show (`TestRotationContinuesAboveTheRootKeysRecord`). The recovery guide asks for it after a reverted clock. If nobody notices the clocks, numbers can repeat; pieces are still verified by hash.

## Second attempt: random high bits, without the order

The gap failed because one number had to be both random and ordered. This attempt separated the two. A head's next piece number followed the clock as before, which is the only order that nodes of 0.3.0 check. The files took the reserved numbers minus a random multiple of 10^12, so that they lay in any epoch up to the certificate's:

```go
changes.AssignNumbers(reservation.Generation, reservation.FirstPieceNumber-
	rand.Uint64N(uint64(index.ComputeEpoch(reservation.Generation))+1)*1_000_000_000_000)
```

With right clocks the low digits differ, so the certain guarantee stays, and nothing waits. The runs used the same set-up, with peers of 0.3.0.

| Certificate | Reverted clocks | Right clocks |
|---|---|---|
| Epoch 374, after `rotate-key --stolen` | 0 of 8 repeat a piece number, 1 in 375 by calculation. All 8 still raise the alert, because the heads contradict each other. | 0 of 8 repeat, no alert |
| Epoch 0, as after `init` | 1 of 1 repeats | |

It is not in the product:

- It does nothing for a swarm in epoch 0, which is every swarm that has not run `rotate-key --stolen`. Only the root key can change that, and that command already avoids the repeat.
- The lower epochs belong to earlier keys. In the first row it therefore broke the promise that a recovery continues above all of a thief's numbers. Keeping that leaves only the epochs between the last two rotations, which can be a single one. A later first epoch would help only new swarms, until their first theft.
- Nodes take a key below a head's next piece number for one that precedes that head (`MayPredateHistory`, `retention.Policy`). By the code, a node of 0.3.0 with a rebuilt catalog would keep later garbage too.

High bits inside one epoch do not fit. For certainty with right clocks, two publishes at different times need disjoint ranges. A repeat with probability p then needs n / p numbers for n pieces, which the clock must pass: the wait of the first attempt. Serving 10,000 pieces with p = 10^-3, for runs that are 10 s apart, takes 1.6 x 10^15 numbers in 50 years. That is 1,600 epochs for each key, of the 9,007 below 2^53.

No design reaches p = 0: two runs from one snapshot with one clock can draw the same random bits. `reverted-clocks-never-corrupt-files.py --unique-numbers` shows the open bug.
