# Writing pieces behind the event loop

## Problem

The goroutine that reads all sessions also wrote each piece, so one blocked write stopped every
session of a peer, uploads included. The write was a raw system call, which also holds up garbage
collection, and with it the whole process. The fix had to cost no CPU per piece.

## Options

| Option | Assessment |
|---|---|
| A worker goroutine for each piece | Not built. It needs two more thread wake-ups per piece, which [peer-cpu.md](peer-cpu.md) removed. |
| A watchdog that hands the poll to another goroutine | Not built. It needs ordinary system calls and a runtime timer, and both wake the monitor thread. |
| `RWF_NOWAIT` | Not built. Buffered writes on ext4 do not support it, and `open` can block too. |
| **Verified pieces wait in memory, and a goroutine writes them from 512 KiB on** | One wake-up for 32 pieces, and one `open` for each file of a batch. |

Two simultaneous runs of `storm --peers 120 --seed 1` on a saturated host took 56.0 CPU seconds before
and 54.2 after, which is within the noise. The median peer's resident size rose by 1.2 MB.

The buffer holds 2 MiB. When it is full, a session that delivers a piece gets its own goroutine and writes
directly, so it alone waits and also learns of a disk error. A failed background write keeps its pieces
buffered, and the commit repeats it.

Three other writes were on the same path: the piece hash list, the access time of an uploaded file once a
second, and the last release of a file in the upload cache. The list now goes with the first pieces, and the
other two happen together on another goroutine.

## What still blocks the loop

- A read that waits for the device.
- An upload of a file whose rename or deletion is blocked, or whose lost piece hash list is being rewritten.
- The start of a relay that has to evict files.

## A mistake

The first version assumed that the commit would report every failure of a background write. After `EIO` the store
deletes all pieces, and the scheduler went on offering them until the rest had arrived. An independent check found that.
The next `BufferPiece` now fails, which restarts the download.
