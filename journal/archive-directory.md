# The archive directory is a setting

**Problem.** The origin encrypted its archive path into the roster, carried the key across rotations, and reconciled that path with the
one of its publish log. A rotation from a backup still selected an old copy: `withdraw` exited 0, and the mirrors never got the withdrawal.

**Decision.** The directory is the setting `archive-directory`, by default that of the last publish. `withdraw` takes effect, but exits 1
unless that directory has the committed head.

| Option | Result |
|---|---|
| Only the check of the head | Does not fix the reproduction. The archive was copied and published unchanged, so both directories have the committed head. |
| A mark in the old directory | It may be unmounted or hung at the move, and mirrors would copy the mark. |
| A new roster at a move | An old directory then looks like one that was unmounted during a roster change. |
| **A new head at a publish from another directory** | Only the new directory has the head. It costs one generation for each move of an unchanged archive, in a swarm with mirrors. |

A hung directory cannot be checked. If the publish log says that the committed head was published from it, `withdraw` warns and exits 0,
and the origin writes the roster when it answers.

**What remains.** An origin without a publish log cannot see a move. If it publishes an unchanged copy, and is restored again from a backup
that names the old directory before any file changes, the old directory passes the check. The setting avoids that.

**Migration.** At its first start, an origin whose log is older than the head takes the roster's path once. The next roster omits the path.
`archivepath.go` went from 169 lines to 38.

**An undo after losing `withdrawn-deltas.json`** was reproduced (`late-undo-restores-delta.py --lost-record`). The package returns and
its delta stays withdrawn, so clients download it whole: no wrong answer. The manual said to name the delta's hash, but nothing showed it. The publish now does.
