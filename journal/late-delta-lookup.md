# One lookup for late deltas

A late delta is not in the catalog, so code that asked only the catalog deleted it, refused it a supplement, or missed it in a withdrawal.

| Question | Options | Choice |
|---|---|---|
| Where a peer saves results | In the catalog, which mirrors a signed index and is rebuilt; a write for each plain package, which is quadratic; all known results in one file | The last. At a start, only those with a stored delta count, so that an obsolete result cannot outlive a restart. |
| When an empty result ends | A generation in the signed result, which peers of 0.3.0 would reject as trailing bytes; the origin's retraction, which comes after the first peers have asked; the tracker's own switch | The last. A lagging tracker may drop a new empty result, and its peers then wait as for a running build. |
| How a rebuilt origin finds its late deltas | Replicas delete unlisted ones, which leaves the peers; adoption when the origin connects, which misses retired entries; a query during the withdrawal | The last. The tracker keeps a replaced result, because the new origin signs an empty one if its build fails. |

Each scenario of `delta/` and `plain/` that uses the deltas of a waiting publish also runs with `--late`, in its base case. The exceptions need a delta in the
index (on a mirror, in an export, or without a tracker), already control the builds themselves, or check a time limit on an idle host.
