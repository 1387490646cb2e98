# Restored servers repeated numbers and lost withdrawals

| Script in `recovery/` | Cause | Fix |
|---|---|---|
| `restore-never-repeats-generation.py`, `standby-origin-never-repeats-generation.py` | A new swarm, and one with peers of 0.2.0, did not take its generation from the clock. Inode times guessed whether a directory was a copy. | Both exceptions and the heuristics are deleted. |
| `stolen-rotation-never-repeats-epoch.py --twice` | The second rotation of a day took an epoch that the clock had not reached. | [It keeps the day's](../second-rotation-of-a-day.md). |
| `rotation-after-joint-restore-keeps-withdrawal.py --stopped-peer`, `merge-keeps-withdrawal.py`, `stolen-rotation-refuses-thiefs-roster.py` | See the entry | [Countersignatures, ancestry and `own-state`](../countersigned-withdrawals.md) |

Every use of a difference of generations was read. One assumed the first: the origin's collection took a catalog that starts at generation 1 for complete. It now tests for a head without a parent. Retention counts released generations. The multi-host benchmark equated generations with archive versions, and now uses the acknowledged numbers.

## Limits that no implementation removes

**Reverted clocks.** The manual said that wrong clocks make a repetition only improbable. That holds if they are behind the restored numbers, which triggers a random step. If a snapshot reverts them to the time of the lost publish, nothing is detectable, and the piece numbers repeat: `reverted-clocks-never-corrupt-files.py` reproduces it in a swarm of three years. Disks, clocks and messages then equal those of the first run, so a deterministic origin signs the same numbers. A random gap at each jump would only lower the probability, and each publish would wait for the clock to pass the gap. The script asserts what holds: right bytes, the alert, and the remedy.

**Retired files after a theft without `published-entries`.** A lost genuine head and a thief's have the same signature. `theft-with-restore-keeps-retired-files.py --lost-archive` asserts that exactly the unrecorded generation's package ends, and `--lost-archive-trusted` that the operator can keep it.

**One voter down and one restarted, of three.** The restarted disk may be a backup, and both running voters see the same in either case. `publish/restarted-voter-votes-only-after-catch-up.py` asserts a prompt error that names both, continued downloads, the resumption, and success with five voters.
