# Two leads within the documented limits

The model tester `chain` reported both. The model fixer `powercut` reproduced them on the real programs, and changed nothing.

## A cut-off replica is confirmed by its own export

A replica missed generation 2, and its own export was the only listed server that answered. The gateway answered the old `Release`; with the export unlisted, it answered 503.

| apt's source | Stock apt | With the replica's gateway |
|---|---|---|
| The export | Exit 0, old lists | The same |
| A mirror that answers 503 | Exit 100 | Exit 0, old lists |
| A current, unlisted mirror | New lists | Exit 0 and old lists while the head is younger than `--mirror-check-interval`, then new lists |

So apt can get old lists with exit code 0. G2 accepts any listed mirror with the peer's head, and guarantees.md says that the peer is then as current as its mirrors. The second row is the exception for a failing mirror, and the third is within the 5 minutes of A6. Excluding the peer's own export would not help against any other equally stale mirror.

## A lost file gets 404 after 20 s

After an origin restore, peers answered 404 after 19.2 to 20.3 s, with three requesters and with one. The origin itself answered 404 only after 19.1 to 19.7 s: it answers 503 until it has tried every source, as publishing.md says. The 10 s of N14 apply once every server lacks the file, and the peers followed the origin within 0.6 s. After `withdraw --undo` of a lost file, three requesters got 404 after 9.3 s.
