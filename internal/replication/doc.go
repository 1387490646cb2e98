// Package replication copies the origin's content to the replicas. The origin runs a [Set], and each replica a
// [Receiver]. docs/reference/replication.md specifies their protocol.
//
// A replica does not derive from its catalog what it must keep. The origin pins each content by hash, with the newest
// generation that needs it, and the replica reports which pinned contents it lacks. A pin ends only by a request that
// names the same or a later generation, so neither a stale origin nor a concurrent one can end the pins of an
// undecided publish.
//
// After a start of either process, the origin pins all live and retained content once. From then on it pins only the
// change of each generation, and the replica checks the file of each pin. A server is complete for a generation if it
// lacks no live or retained content that a reachable server has.
package replication
