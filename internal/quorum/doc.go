// Package quorum orders the generations of a swarm on a majority of its voting
// trackers, so that no generation or piece number is issued twice, history
// never forks, and a committed head survives the loss of the origin.
//
// The origin's [Proposer] reserves numbers, signs a head, commits it and
// releases it. Every tracker runs a [Voter]. The protocol is Paxos on one
// register, with generation numbers as ballots; docs/internals/consensus.md describes it.
//
// All protocol decisions are made by three comparable values without I/O, which
// the model check explores: acceptor, operation and catchUp.
package quorum

import "errors"

// Protocol is the ALPN name of the connections that [Voter.ServeConn] serves.
const Protocol = "pkgswarm-quorum/1"

var (
	// ErrNoMajority reports that too few voting trackers answered.
	ErrNoMajority = errors.New("no tracker majority")
	// ErrConflict reports that another proposer advanced. The caller recovers and starts again.
	ErrConflict = errors.New("conflict with another publish")
)
