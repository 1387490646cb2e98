package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

// statusTimeout limits the time for which [Set.CheckStatus] waits for a silent replica.
const statusTimeout = time.Second

// Status describes the copies of the origin's current generation.
type Status struct {
	// CopyCount counts the complete ones of the origin and the replicas.
	CopyCount int `json:"copy_count"`
	// IsOriginIncomplete is set while the origin lacks a file that a replica has.
	IsOriginIncomplete bool `json:"origin_incomplete,omitempty"`
	// RequiredCopyCount is the majority of the origin and all replicas.
	RequiredCopyCount int             `json:"required_copy_count"`
	Replicas          []ReplicaStatus `json:"replicas,omitempty"`
}

// FormatCopies returns the number of copies and where they are.
func (s Status) FormatCopies() string {
	noun := "copies"
	if s.CopyCount == 1 {
		noun = "copy"
	}
	if len(s.Replicas) == 0 {
		return fmt.Sprintf("%d %s, at the origin", s.CopyCount, noun)
	}
	if s.IsOriginIncomplete {
		return fmt.Sprintf("%d %s, at %d of %d replicas; the origin lacks files", s.CopyCount, noun, s.CopyCount,
			len(s.Replicas))
	}
	return fmt.Sprintf("%d %s, at the origin and %d of %d replicas", s.CopyCount, noun, s.CopyCount-1, len(s.Replicas))
}

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Address    string `json:"address"`
	IsComplete bool   `json:"complete"`
	// RemainingBytes is the size of the files that are being copied.
	RemainingBytes int64 `json:"remaining_bytes"`
	// Error is empty while the replica is complete or catches up.
	Error string `json:"error,omitempty"`
}

// String returns the address and the condition of the replica.
func (s ReplicaStatus) String() string {
	switch {
	case s.IsComplete:
		return fmt.Sprintf("replica %s: complete", s.Address)
	case s.Error != "":
		return fmt.Sprintf("replica %s: %s", s.Address, s.Error)
	default:
		return fmt.Sprintf("replica %s: catching up, %d bytes remain", s.Address, s.RemainingBytes)
	}
}

// ReadStatus returns the result of the last contact with each replica of the roster.
func (s *Set) ReadStatus() Status { return s.countCopies(func(*member) bool { return true }) }

// CheckStatus is [Set.ReadStatus], but counts only the replicas that answer a heartbeat during the call.
func (s *Set) CheckStatus(ctx context.Context) Status {
	startTime, replicas := time.Now(), s.config.States.Roster().Replicas
	s.updateMembers(func(member *member) { notify.SendSignal(member.heartbeatRequests) })
	isUnconfirmed := func(member *member) bool {
		return member.heartbeatErr == nil && member.heartbeatTime.Before(startTime)
	}
	s.changes.WaitWithTimeout(ctx, statusTimeout, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return !slices.ContainsFunc(s.listMembers(replicas), isUnconfirmed)
	})
	silentAddresses := map[string]bool{}
	status := s.countCopies(func(member *member) bool {
		silentAddresses[member.address] = isUnconfirmed(member)
		return !isUnconfirmed(member)
	})
	for replicaIndex, replica := range status.Replicas {
		if silentAddresses[replica.Address] {
			status.Replicas[replicaIndex].Error = fmt.Sprintf("no answer within %v", statusTimeout)
		}
	}
	return status
}

// countCopies counts the servers that lack no file that a complete replica has. It calls isConfirmed with mutex held,
// and omits the replicas that fail it.
func (s *Set) countCopies(isConfirmed func(*member) bool) Status {
	replicas, version := s.config.States.Roster().Replicas, s.config.Source.ReadCatalogVersion()
	originLosses := s.config.Source.ListKnownMissing()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	members, losses := s.listMembers(replicas), lossesByMember{}
	for _, member := range members {
		if isConfirmed(member) && member.isComplete(version) {
			losses[member] = member.excusedHashes
		}
	}
	status := buildStatus(members, func(member *member) bool {
		return losses.hasAllRecoverable(member, func(contentHash index.Hash) bool { return originLosses[contentHash] })
	})
	for contentHash := range originLosses {
		if losses.isRecoverable(contentHash) {
			status.CopyCount, status.IsOriginIncomplete = status.CopyCount-1, true
			break
		}
	}
	return status
}

// computeMajority returns the majority of the origin and replicaCount replicas.
func computeMajority(replicaCount int) int { return (replicaCount+1)/2 + 1 }

// buildStatus counts the origin and the members that satisfy isComplete. The caller holds mutex.
func buildStatus(members []*member, isComplete func(*member) bool) Status {
	status := Status{CopyCount: 1, RequiredCopyCount: computeMajority(len(members))}
	for _, member := range members {
		replica := ReplicaStatus{
			Address: member.address, IsComplete: isComplete(member), RemainingBytes: member.remainingBytes.Load(),
		}
		if replica.IsComplete {
			status.CopyCount++
		} else if err := member.lastError(); err != nil {
			replica.Error = err.Error()
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status
}
