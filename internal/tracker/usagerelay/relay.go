// Package usagerelay passes the peers' usage reports to the origin, and its receipts back. A peer keeps each report
// until it has the receipt, so a relay needs no durable state.
package usagerelay

import (
	"bufio"
	"context"
	"iter"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/trackerpb"
)

const (
	// maxPendingSize limits the encoded reports that wait for the origin, each with reportOverhead bytes.
	maxPendingSize = 32 << 20
	reportOverhead = 64
	// maxBatchSize leaves room in an answer for the counts.
	maxBatchSize = usage.MaxAnswerSize / 2
	// maxGenerationCount limits the generations of an answer. Peers of any other count as generation 0.
	maxGenerationCount = 4096
	// sourceHashBitCount is too small to identify an address.
	sourceHashBitCount = 24
	// idleTimeout ends a connection on which the origin sends no query.
	idleTimeout = time.Minute
)

// Profile holds the last [trackerpb.UsageProfile] of one connection. It is safe for concurrent use.
type Profile struct {
	// uploadRank is the upload bucket plus one, or zero before the first profile.
	uploadRank atomic.Uint32
	isServer   atomic.Bool
}

// Store does nothing if encoded is nil.
func (p *Profile) Store(encoded *trackerpb.UsageProfile) {
	if encoded != nil {
		p.uploadRank.Store(min(encoded.UploadBucket, usage.BucketCount-1) + 1)
		p.isServer.Store(encoded.IsServer)
	}
}

// Peer describes a connected peer.
type Peer struct {
	ID         discovery.PeerID
	Group      discovery.AddressGroup
	Generation uint64
	Profile    *Profile
}

// Config holds the dependencies of a [Relay].
type Config struct {
	Peers iter.Seq[Peer]
	// Send does nothing unless the peer is connected. It must not block.
	Send func(discovery.PeerID, *trackerpb.ServerMessage)
}

type pendingReport struct {
	sender discovery.PeerID
	group  discovery.AddressGroup
	report *trackerpb.UsageReport
	size   int
}

// Relay is safe for concurrent use.
type Relay struct {
	config Config
	// surveyMutex is held during a survey, which is then in activeSurvey.
	surveyMutex  sync.Mutex
	activeSurvey atomic.Pointer[survey]

	// mutex guards the fields below.
	mutex sync.Mutex
	// pending has at most one report of each peer, which outlasts its connection.
	pending     map[discovery.PeerID]*pendingReport
	pendingSize int
}

// New returns a relay without reports.
func New(config Config) *Relay {
	return &Relay{config: config, pending: map[discovery.PeerID]*pendingReport{}}
}

// AddReport replaces the pending report of sender. It ignores a report that is nil or invalid, or does not fit.
func (r *Relay) AddReport(sender discovery.PeerID, group discovery.AddressGroup, report *trackerpb.UsageReport) {
	if !usage.IsValidReport(report) {
		return
	}
	added := &pendingReport{sender: sender, group: group, report: report, size: proto.Size(report) + reportOverhead}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeLocked(r.pending[sender])
	if r.pendingSize+added.size <= maxPendingSize {
		r.pending[sender] = added
		r.pendingSize += added.size
	}
}

func (r *Relay) removeLocked(removed *pendingReport) {
	if removed != nil && r.pending[removed.sender] == removed {
		delete(r.pending, removed.sender)
		r.pendingSize -= removed.size
	}
}

// CountPending returns the number of reports that the origin has not saved.
func (r *Relay) CountPending() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.pending)
}

// Serve answers the origin until conn fails, ctx is canceled, or isAuthorized returns false. It closes conn.
func (r *Relay) Serve(ctx context.Context, conn net.Conn, isAuthorized func() bool) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var batch []*pendingReport
	for reader := bufio.NewReader(conn); isAuthorized(); {
		if err := conn.SetDeadline(time.Now().Add(idleTimeout)); err != nil {
			return err
		}
		var query trackerpb.UsageQuery
		if err := wire.ReadMessage(reader, &query, trackerwire.MaxClientMessageSize); err != nil || !isAuthorized() {
			return err
		}
		var answer *trackerpb.UsageAnswer
		switch {
		case query.IsSaved:
			r.sendReceipts(batch)
			batch = nil
			continue
		case len(query.SurveyedGroups) > 0:
			answer = r.surveyPeers(ctx, query.SurveyedGroups)
		default:
			batch = r.selectBatch()
			answer = r.buildAnswer(batch, query.SourceSalt)
		}
		if err := wire.WriteMessage(conn, answer); err != nil {
			return err
		}
	}
	return nil
}

func (r *Relay) selectBatch() (batch []*pendingReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batchSize := 0
	for _, pending := range r.pending {
		if batchSize += pending.size; batchSize > maxBatchSize {
			break
		}
		batch = append(batch, pending)
	}
	return batch
}

func (r *Relay) buildAnswer(batch []*pendingReport, salt uint64) *trackerpb.UsageAnswer {
	groupSizes := make(map[discovery.AddressGroup]uint32, len(batch))
	for _, pending := range batch {
		groupSizes[pending.group] = 0
	}
	answer := &trackerpb.UsageAnswer{PeersByGeneration: map[uint64]uint32{}}
	var uploads usage.Histogram
	for peer := range r.config.Peers {
		if peer.Profile.isServer.Load() {
			continue
		}
		if len(answer.PeersByGeneration) >= maxGenerationCount && answer.PeersByGeneration[peer.Generation] == 0 {
			peer.Generation = 0
		}
		answer.PeersByGeneration[peer.Generation]++
		if uploadRank := peer.Profile.uploadRank.Load(); uploadRank > 0 {
			uploads.AddSamples(uploadRank-1, 1)
		}
		if groupSize, isNeeded := groupSizes[peer.Group]; isNeeded {
			groupSizes[peer.Group] = groupSize + 1
		}
	}
	for _, peerCount := range uploads {
		answer.UploadCounts = append(answer.UploadCounts, uint32(peerCount))
	}
	for _, pending := range batch {
		hash := discovery.ComputeRendezvousScore(discovery.PeerID(salt), uint64(pending.group))
		answer.Reports = append(answer.Reports, &trackerpb.RelayedUsageReport{
			Report: pending.report, SourcePeerCount: groupSizes[pending.group],
			SourceHash: uint32(hash >> (64 - sourceHashBitCount)),
		})
	}
	return answer
}

func (r *Relay) sendReceipts(batch []*pendingReport) {
	for _, saved := range batch {
		r.mutex.Lock()
		r.removeLocked(saved)
		r.mutex.Unlock()
		r.config.Send(saved.sender, &trackerpb.ServerMessage{UsageReceipt: saved.report.Receipt})
	}
}
