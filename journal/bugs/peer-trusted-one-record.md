# The peer trusted one incomplete record

**Rule:** the peer trusts all its local records together, the export's signed head included. It protects every served
generation, or all if it does not know. The scripts are in `e2e/scenarios`.

| Cause | Fix | Test |
|---|---|---|
| Only the last served generation was recorded, so `clean` deleted what a second apt's lists named. | `peer.json` lists the served generations within the retention. | `store/clean-keeps-listed-package` |
| A lost record counted as "none served". | It counts as "all served". So does the record of an earlier release. | `store/lost-local-state-protects-served-file` |
| The exported head was ignored if a later certificate had replaced its key. | The first switch is to the exported head. | `export/restored-peer-catches-up-with-export` |
| A tree of 0.2.0 had no list of its retired files. | Unlisted packages enter the store by hash, for one retention. | `export/restore-keeps-retention --released` |
| 0.2.0 began an epoch without revoking the thief's entries. | The catalog is migrated once. | `recovery/upgraded-peer-drops-forged-file` |
| A corrupt file that could not be deleted was marked only in memory. | A marker file. | `TestUndeletableCorruptFileIsIncompleteUntilACommitReplacesIt` |

## Leads that showed no fault in f16bded

- **A restored replica with a full store.** f16bded passes `export/restore-with-full-store-keeps-retired-files`. The first version of
  the new export failed it: each link counted as a use, so an expired file of the backup outlived the retired ones. A link is now no use.
  A store that is too small for its retired files still evicts them, as documented.
- **A moved export without its previous tree** opens, or is refused with the name of a file that the store lacks. By reading, f16bded did the same.

## What no implementation can promise

| Script's demand | Argument | Promise that is tested instead |
|---|---|---|
| An older disk never shows its generation. | Without a source it equals a peer that never advanced. | It is marked unconfirmed, and mutable paths get 503. |
| A retired installer image is served. | The index does not mark immutable paths, so that would mix generations. | Retired packages are served; other paths get the mirror's 404. |
| Bit rot is noticed within 20 s. | Detection needs a read. | Any read through the peer, `verify` or the scrub ends it. |
| An export stays complete while no source has a corrupt file. | The alternative is to keep corrupt bytes. | The status reports it as incomplete. |
