// Package index defines a swarm's signed metadata and its encodings: keys, the
// swarm file, the signed state (key certificate, roster and head), and the
// snapshots, deltas and histories to which a head commits. docs/reference/formats.md
// specifies the formats.
//
// Trust flows in one direction: the swarm file names the root key, the root key
// signs a [KeyCertificate], the certified key signs the [Roster] and the [Head],
// and the head holds the hashes of the objects that list each [Entry].
package index
