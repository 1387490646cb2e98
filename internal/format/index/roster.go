package index

import (
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
)

// Limits of a roster.
const (
	MaxTrackerCount = 64
	MaxMirrorCount  = 128
	// MaxWithdrawnCount leaves room within maxHashListLength for maxChangeTimeCount change times.
	MaxWithdrawnCount = 3840
	MaxAddressLength  = 400
	MaxReasonLength   = 200
	// maxHashListLength limits the withdrawn hashes and the blocks of the extension together.
	maxHashListLength = 4096
	// FullRollout is the RolloutPercent at which every peer uses the swarm.
	FullRollout = 100
)

// Tracker describes one tracker.
type Tracker struct {
	// Address is HOST:PORT.
	Address   string    `toml:"address"`
	PublicKey PublicKey `toml:"public-key"`
	// Voting is set if the tracker takes part in reservations.
	Voting bool   `toml:"voting"`
	Region string `toml:"region,omitempty"`
}

// conflictsWith reports whether one roster cannot list both t and other.
func (t Tracker) conflictsWith(other Tracker) bool {
	return t.Address == other.Address || t.PublicKey == other.PublicKey
}

// Roster lists a swarm's servers and the policy that needs no tracker majority.
type Roster struct {
	// Sequence orders the rosters that are signed under one certificate.
	Sequence  uint64   `toml:"sequence"`
	OriginURL string   `toml:"origin"`
	Mirrors   []string `toml:"mirrors,omitempty"`
	// RolloutPercent is the share of peers that use the swarm, normally [FullRollout].
	RolloutPercent int `toml:"rollout-percent"`
	// Withdrawn lists the content that every node deletes and refuses.
	Withdrawn []Hash    `toml:"withdrawn,omitempty"`
	Trackers  []Tracker `toml:"tracker,omitempty"`
	// Replicas store each generation's files before its head is committed.
	Replicas []Replica `toml:"replica,omitempty"`
	// MirrorRates maps a mirror's URL to the bytes per second that the whole swarm may take
	// from it to speed up downloads that a client awaits. Each rate is positive.
	MirrorRates map[string]int64 `toml:"mirror-rates,omitempty"`
	// StrictSpeedFloor gives every file the speed floor of a rare one, at the cost of more bytes from the mirrors.
	StrictSpeedFloor bool `toml:"strict-speed-floor,omitempty"`
	// WithdrawalReasons holds the publisher's reason for those withdrawn hashes that have one.
	WithdrawalReasons map[Hash]string `toml:"withdrawal-reasons,omitempty"`
	// LastExpiredGeneration is zero until a withdrawal expires. The origin then retained no file that this generation
	// or an earlier one has retired.
	LastExpiredGeneration uint64 `toml:"-" json:"-"`
	// EncryptedArchivePath is readable only with the signing key that stored it. It may be empty.
	EncryptedArchivePath string `toml:"-" json:"-"`
	// Rotation is zero except in the unreleased first roster of a new key.
	Rotation Rotation `toml:"-" json:"-"`
	// MinCountersignedSerial discards the countersignatures that were made under earlier certificates.
	MinCountersignedSerial uint64 `toml:"-" json:"-"`

	changeTimes changeTimes
	// confirmation may be nil.
	confirmation *confirmation
}

// Rotation tells the origin how to complete a key rotation.
type Rotation struct {
	// StartsEpoch is set if the certificate's epoch must exceed that of the previous key.
	StartsEpoch bool
	// TrustsPreviousKey is set if every later change in the previous key's roster applies.
	TrustsPreviousKey bool
}

// Clone returns a copy that shares no memory with r.
func (r Roster) Clone() Roster {
	r.Mirrors = slices.Clone(r.Mirrors)
	r.Withdrawn = slices.Clone(r.Withdrawn)
	r.Trackers = slices.Clone(r.Trackers)
	r.Replicas = slices.Clone(r.Replicas)
	r.MirrorRates = maps.Clone(r.MirrorRates)
	r.WithdrawalReasons = maps.Clone(r.WithdrawalReasons)
	r.changeTimes.byKey = maps.Clone(r.changeTimes.byKey)
	return r
}

// Voters returns the voting trackers, in roster order.
func (r Roster) Voters() []Tracker {
	return slices.DeleteFunc(slices.Clone(r.Trackers), func(tracker Tracker) bool { return !tracker.Voting })
}

// SetVoters replaces the voting trackers, and removes any other tracker with the address or key of one.
func (r *Roster) SetVoters(voters []Tracker) {
	r.Trackers = slices.Concat(voters, slices.DeleteFunc(r.Trackers, func(tracker Tracker) bool {
		return tracker.Voting || slices.ContainsFunc(voters, tracker.conflictsWith)
	}))
}

// IsWithdrawn reports whether contentHash is in r.Withdrawn.
func (r Roster) IsWithdrawn(contentHash Hash) bool { return slices.Contains(r.Withdrawn, contentHash) }

// ListMirrorRates returns the rate of each mirror, which is zero for one without a limit.
func (r Roster) ListMirrorRates() (rates []int64) {
	for _, mirrorURL := range r.Mirrors {
		rates = append(rates, r.MirrorRates[mirrorURL])
	}
	return rates
}

// SetMirror adds mirrorURL unless it is listed, and sets its rate. A rate of zero removes the limit.
func (r *Roster) SetMirror(mirrorURL string, rate int64) {
	if !slices.Contains(r.Mirrors, mirrorURL) {
		r.Mirrors = append(r.Mirrors, mirrorURL)
	}
	setNonzero(&r.MirrorRates, mirrorURL, rate)
}

// RemoveMirror removes mirrorURL and its rate.
func (r *Roster) RemoveMirror(mirrorURL string) {
	r.Mirrors = slices.DeleteFunc(r.Mirrors, func(listed string) bool { return listed == mirrorURL })
	delete(r.MirrorRates, mirrorURL)
}

// SetWithdrawal adds contentHash unless it is withdrawn, and sets its reason, which may be empty.
func (r *Roster) SetWithdrawal(contentHash Hash, reason string) {
	if !r.IsWithdrawn(contentHash) {
		r.Withdrawn = append(r.Withdrawn, contentHash)
	}
	setNonzero(&r.WithdrawalReasons, contentHash, reason)
}

// RemoveWithdrawal removes contentHash and its reason.
func (r *Roster) RemoveWithdrawal(contentHash Hash) {
	r.Withdrawn = slices.DeleteFunc(r.Withdrawn, func(listed Hash) bool { return listed == contentHash })
	delete(r.WithdrawalReasons, contentHash)
}

// setNonzero stores value in *target, which may be nil. The zero value deletes key.
func setNonzero[Key, Value comparable](target *map[Key]Value, key Key, value Value) {
	var zero Value
	switch {
	case value == zero:
		delete(*target, key)
	case *target == nil:
		*target = map[Key]Value{key: value}
	default:
		(*target)[key] = value
	}
}

// Validate returns an error that names the first invalid field.
func (r Roster) Validate() error {
	if r.RolloutPercent < 0 || r.RolloutPercent > FullRollout {
		return fmt.Errorf("rollout percentage %d is outside the range 0 to %d", r.RolloutPercent, FullRollout)
	}
	if err := r.validateExtension(); err != nil {
		return err
	}
	_, err := decodeRoster(r.encode())
	return err
}

func (r Roster) validateServers() error {
	for _, serverURL := range append([]string{r.OriginURL}, r.Mirrors...) {
		parsed, err := url.Parse(serverURL)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
			return fmt.Errorf("origin or mirror URL %q must start with http://HOST or https://HOST", serverURL)
		}
	}
	for trackerIndex, tracker := range r.Trackers {
		if !isHostPort(tracker.Address) {
			return fmt.Errorf("tracker address %q must be HOST:PORT", tracker.Address)
		}
		if tracker.PublicKey == (PublicKey{}) {
			return fmt.Errorf("tracker %s has no public key", tracker.Address)
		}
		for _, other := range r.Trackers[:trackerIndex] {
			if tracker.conflictsWith(other) {
				return fmt.Errorf("trackers %s and %s have the same address or public key",
					other.Address, tracker.Address)
			}
		}
	}
	return r.validateReplicas()
}

func isHostPort(address string) bool {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	return splitErr == nil && portErr == nil && host != "" && port != 0
}

func (r Roster) encode() []byte {
	var output encoder
	output.writeUint(r.Sequence)
	output.writeString(r.OriginURL)
	output.writeCount(r.RolloutPercent)
	output.writeCount(len(r.Trackers))
	for _, tracker := range r.Trackers {
		output.writeString(tracker.Address)
		output.writeFixed(tracker.PublicKey[:])
		output.writeBool(tracker.Voting)
		output.writeString(tracker.Region)
	}
	output.writeCount(len(r.Mirrors))
	for _, mirrorURL := range r.Mirrors {
		output.writeString(mirrorURL)
	}
	hashList := append(r.encodeExtension(), r.Withdrawn...)
	output.writeCount(len(hashList))
	for _, contentHash := range hashList {
		output.writeFixed(contentHash[:])
	}
	return output.data
}

func decodeRoster(payload []byte) (Roster, error) {
	input := decoder{data: payload}
	roster := Roster{
		Sequence:       input.readCounter("roster sequence"),
		OriginURL:      input.readString("origin URL length", MaxAddressLength),
		RolloutPercent: input.readCount("rollout percentage", FullRollout),
	}
	for range input.readCount("tracker count", MaxTrackerCount) {
		tracker := Tracker{Address: input.readString("tracker address length", MaxAddressLength)}
		input.readFixed("tracker key", tracker.PublicKey[:])
		tracker.Voting = input.readBool("voting flag")
		tracker.Region = input.readString("region length", MaxNameLength)
		roster.Trackers = append(roster.Trackers, tracker)
	}
	for range input.readCount("mirror count", MaxMirrorCount) {
		roster.Mirrors = append(roster.Mirrors, input.readString("mirror URL length", MaxAddressLength))
	}
	for range input.readCount("withdrawn hash count", maxHashListLength) {
		var contentHash Hash
		input.readFixed("withdrawn hash", contentHash[:])
		roster.Withdrawn = append(roster.Withdrawn, contentHash)
	}
	if err := input.checkEnd(); err != nil {
		return Roster{}, err
	}
	if err := roster.extractExtension(); err != nil {
		return Roster{}, err
	}
	return roster, roster.validateServers()
}
