package index

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"time"
)

// A revoked key can still sign rosters, so its signature does not show that a withdrawal precedes the revocation.
// Voters countersign withdrawals only for the certified key. The withdrawals that a majority has countersigned
// therefore stay valid under later certificates, on whichever node they have survived.

const (
	countersignatureKind = "withdrawals"
	// maxSignerCount is the limit on the voters of a roster.
	maxSignerCount = 5
)

// Countersignature is one voter's signature of a [Roster.ComputeWithdrawalDigest].
type Countersignature [ed25519.SignatureSize]byte

// confirmation holds the last withdrawals that a majority of voters has countersigned. It is immutable, and stays in
// the rosters that are derived without a majority.
type confirmation struct {
	// serial is that of the voters' certificate.
	serial uint64
	// changeTime is the latest change time of the countersigned roster.
	changeTime uint64
	// hashes is sorted.
	hashes     []Hash
	signatures []Countersignature
}

func compareHashes(left, right Hash) int { return bytes.Compare(left[:], right[:]) }

func (c *confirmation) hasHash(contentHash Hash) bool {
	_, isFound := slices.BinarySearchFunc(c.hashes, contentHash, compareHashes)
	return isFound
}

func (c *confirmation) computeDigest() Hash {
	var output encoder
	output.writeUint(c.changeTime)
	for _, contentHash := range c.hashes {
		output.writeFixed(contentHash[:])
	}
	return sha256.Sum256(output.data)
}

func (r Roster) newConfirmation() *confirmation {
	return &confirmation{
		changeTime: r.computeChangeTimes().findLatest(),
		hashes:     slices.SortedFunc(slices.Values(r.Withdrawn), compareHashes),
	}
}

// ComputeWithdrawalDigest returns the value that voters countersign to confirm the withdrawals of r.
func (r Roster) ComputeWithdrawalDigest() Hash { return r.newConfirmation().computeDigest() }

func (s *Swarm) formatCountersignedText(serial uint64, digest Hash) []byte {
	var payload encoder
	payload.writeUint(serial)
	payload.writeFixed(digest[:])
	return s.formatNoteText(countersignatureKind, payload.data)
}

// CountersignWithdrawals signs digest with voterKey. The caller has received it from the key of certificate serial,
// and knows no later certificate.
func (s *Swarm) CountersignWithdrawals(voterKey ed25519.PrivateKey, serial uint64, digest Hash) Countersignature {
	return Countersignature(ed25519.Sign(voterKey, s.formatCountersignedText(serial, digest)))
}

// isConfirmationValid reports whether a majority of the voters of trusted has signed c, which may be nil, under a
// certificate that trusted does not discard.
func (s *Swarm) isConfirmationValid(c *confirmation, trusted Roster) bool {
	if c == nil || c.serial < trusted.MinCountersignedSerial {
		return false
	}
	text, voters := s.formatCountersignedText(c.serial, c.computeDigest()), trusted.Voters()
	signerCount := 0
	for _, voter := range voters {
		if slices.ContainsFunc(c.signatures, func(signature Countersignature) bool {
			return ed25519.Verify(voter.PublicKey[:], text, signature[:])
		}) {
			signerCount++
		}
	}
	return 2*signerCount > len(voters)
}

// IsCountersigned reports whether a majority of the voters of roster has countersigned each of its withdrawals.
func (s *Swarm) IsCountersigned(roster Roster) bool {
	return len(roster.Withdrawn) == 0 || s.isConfirmationValid(roster.confirmation, roster) &&
		!slices.ContainsFunc(roster.Withdrawn, func(contentHash Hash) bool {
			return !roster.confirmation.hasHash(contentHash)
		})
}

// AddCountersignatures stores the signatures of roster's withdrawal digest under certificate serial. It changes
// nothing, and returns false, unless they are those of a majority of its voters and fit within its size limit.
func (s *Swarm) AddCountersignatures(roster *Roster, serial uint64, signatures []Countersignature) bool {
	signed := *roster
	signed.confirmation = roster.newConfirmation()
	signed.confirmation.serial, signed.confirmation.signatures = serial, slices.Clone(signatures)
	decoded, err := decodeRoster(signed.encode())
	if err != nil || !s.isConfirmationValid(decoded.confirmation, decoded) {
		return false
	}
	*roster = signed
	return true
}

// inheritCountersigned returns r with the countersigned withdrawals that it has missed in revoked, a roster under
// a certificate before currentSerial. It returns false if there are none. Nothing else of revoked is used, because
// a thief may have written it.
func (s *Swarm) inheritCountersigned(r, revoked Roster, currentSerial uint64) (Roster, bool) {
	confirmed, times := revoked.confirmation, r.computeChangeTimes()
	if confirmed == nil {
		return r, false
	}
	// A serial is the Unix time of its rotation, and limits a time that a thief has chosen.
	changeTime := min(confirmed.changeTime, currentSerial*uint64(time.Second/time.Millisecond))
	isAncestor, settings := times.hasSeen(confirmed.changeTime), r.listSettings()
	missed := slices.DeleteFunc(slices.Clone(revoked.Withdrawn), func(contentHash Hash) bool {
		key := deriveWithdrawalKey(contentHash)
		isEnded := times.byKey[key] > changeTime || isAncestor && times.lookupRemoval(key) > 0
		return settings[key] != nil || isEnded || !confirmed.hasHash(contentHash)
	})
	if len(missed) == 0 || !s.isConfirmationValid(confirmed, r) {
		return r, false
	}
	merged := r.Clone()
	merged.changeTimes.seen = addTimeRanges(times.listSeen(), timeRange{confirmed.changeTime, confirmed.changeTime})
	for _, contentHash := range missed {
		key := deriveWithdrawalKey(contentHash)
		merged.SetWithdrawal(contentHash, "")
		setNonzero(&merged.changeTimes.byKey, key, max(changeTime, times.lookup(key)+1))
	}
	merged.changeTimes.dropOldest(merged.listSettings())
	return merged, true
}

// writeConfirmation encodes the hashes of c, which may be nil, as their difference from withdrawn.
func (e *encoder) writeConfirmation(c *confirmation, withdrawn []Hash) {
	if c == nil {
		e.writeCount(0)
		return
	}
	e.writeCount(len(c.signatures))
	for _, signature := range c.signatures {
		e.writeFixed(signature[:])
	}
	e.writeUint(c.serial)
	e.writeUint(c.changeTime)
	// The runs of withdrawn alternate between countersigned and other hashes.
	runLengths, isWithdrawn := []int{0}, map[Hash]bool{}
	for _, contentHash := range withdrawn {
		if isCountersignedRun := len(runLengths)%2 == 1; c.hasHash(contentHash) != isCountersignedRun {
			runLengths = append(runLengths, 0)
		}
		runLengths[len(runLengths)-1]++
		isWithdrawn[contentHash] = true
	}
	e.writeCount(len(runLengths))
	for _, length := range runLengths {
		e.writeCount(length)
	}
	ended := slices.DeleteFunc(slices.Clone(c.hashes), func(contentHash Hash) bool { return isWithdrawn[contentHash] })
	e.writeCount(len(ended))
	for _, contentHash := range ended {
		e.writeFixed(contentHash[:])
	}
}

func (d *decoder) readConfirmation(withdrawn []Hash) *confirmation {
	c := &confirmation{signatures: make([]Countersignature, d.readCount("countersignature count", maxSignerCount))}
	if len(c.signatures) == 0 {
		return nil
	}
	for signatureIndex := range c.signatures {
		d.readFixed("countersignature", c.signatures[signatureIndex][:])
	}
	c.serial, c.changeTime = d.readCounter("countersigned serial"), d.readCounter("countersigned time")
	for runIndex := range d.readCount("run count", len(withdrawn)+1) {
		length := d.readCount("run length", len(withdrawn))
		if runIndex%2 == 0 {
			c.hashes = append(c.hashes, withdrawn[:length]...)
		}
		withdrawn = withdrawn[length:]
	}
	for range d.readCount("ended withdrawal count", maxHashListLength) {
		var contentHash Hash
		d.readFixed("ended withdrawal", contentHash[:])
		c.hashes = append(c.hashes, contentHash)
	}
	slices.SortFunc(c.hashes, compareHashes)
	return c
}
