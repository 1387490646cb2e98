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
