// Package trackerwire holds what both ends of a tracker connection share: the
// limits, the conversion between discovery values and messages, and a message
// stream with batching and failure detection. See docs/reference/tracker-protocol.md.
package trackerwire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/trackerpb"
)

// ALPN protocol names. The number is the version of the wire format.
const (
	// ClientProtocol connects a peer to a tracker.
	ClientProtocol = "pkgswarm-tracker/1"
	// LinkProtocol connects two trackers.
	LinkProtocol = "pkgswarm-link/1"
	// StatisticsProtocol gives the origin a tracker's peer counts.
	StatisticsProtocol = "pkgswarm-statistics/1"
	// LateDeltaProtocol carries late deltas from the origin to a tracker.
	LateDeltaProtocol = "pkgswarm-late-deltas/1"
)

// Limits of one message.
const (
	MaxClientMessageSize = 192 << 10
	MaxServerMessageSize = index.MaxStateSize + 4<<10
	// MaxKeyCount applies to each key list.
	MaxKeyCount = 4096
	// MaxLateDeltaCount applies to each list of late deltas or their IDs.
	MaxLateDeltaCount = 512
	// MaxPeerCount applies to each list of peers.
	MaxPeerCount    = 256
	MaxRegionLength = 64
)

// ErrMalformed reports a message that violates the protocol.
var ErrMalformed = errors.New("malformed tracker message")

const contactHeaderSize = 9

// packBits returns a value whose bit i is bits[i].
func packBits(bits ...bool) uint32 {
	var value uint32
	for bitIndex, isSet := range bits {
		if isSet {
			value |= 1 << bitIndex
		}
	}
	return value
}

// AppendAddress appends the encoding of address, which is empty if address is invalid.
func AppendAddress(buffer []byte, address netip.AddrPort) []byte {
	if !address.IsValid() {
		return buffer
	}
	return binary.LittleEndian.AppendUint16(append(buffer, address.Addr().Unmap().AsSlice()...), address.Port())
}

// DecodeAddress is the inverse of [AppendAddress]. It returns an invalid address for malformed input.
func DecodeAddress(encoded []byte) netip.AddrPort {
	portOffset := max(len(encoded)-2, 0)
	address, isValid := netip.AddrFromSlice(encoded[:portOffset])
	if !isValid {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(address.Unmap(), binary.LittleEndian.Uint16(encoded[portOffset:]))
}

// EncodeContact returns 15 bytes for an IPv4 contact and 27 for an IPv6 one, and 8 more with a site proof.
func EncodeContact(contact discovery.Contact) []byte { return AppendContact(nil, contact) }

// AppendContact appends the result of [EncodeContact].
func AppendContact(buffer []byte, contact discovery.Contact) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(contact.ID))
	buffer = append(buffer, byte(packBits(contact.Reachable, contact.Local, contact.SiteProof != 0)))
	if contact.SiteProof != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(contact.SiteProof))
	}
	return AppendAddress(buffer, contact.Address)
}

// DecodeContact is the inverse of [EncodeContact].
func DecodeContact(encoded []byte) (discovery.Contact, error) {
	const proofSize = 8
	var proof discovery.SiteProof
	body := encoded[min(len(encoded), contactHeaderSize):]
	if len(body) >= proofSize && encoded[contactHeaderSize-1]&4 != 0 {
		proof, body = discovery.SiteProof(binary.LittleEndian.Uint64(body)), body[proofSize:]
	}
	address := DecodeAddress(body)
	if !address.IsValid() {
		return discovery.Contact{}, fmt.Errorf("%w: contact of %d bytes", ErrMalformed, len(encoded))
	}
	flags := encoded[contactHeaderSize-1]
	return discovery.Contact{
		ID: discovery.PeerID(binary.LittleEndian.Uint64(encoded)), Address: address, Reachable: flags&1 != 0,
		Local: flags&2 != 0, SiteProof: proof,
	}, nil
}

// SortByKey returns items, or a copy, in stable key order, and the successive differences of their keys.
func SortByKey[Item any](items []Item, extractKey func(Item) index.BlobKey) (sorted []Item, differences []uint64) {
	compareKeys := func(a, b Item) int { return cmp.Compare(extractKey(a), extractKey(b)) }
	if sorted = items; !slices.IsSortedFunc(items, compareKeys) {
		sorted = slices.Clone(items)
		slices.SortStableFunc(sorted, compareKeys)
	}
	differences = make([]uint64, len(sorted))
	var previous index.BlobKey
	for itemIndex, item := range sorted {
		differences[itemIndex] = uint64(extractKey(item) - previous)
		previous = extractKey(item)
	}
	return sorted, differences
}

// CheckListLengths returns an error unless keyCount is within the limit and equals each of otherCounts.
func CheckListLengths(name string, keyCount int, otherCounts ...int) error {
	if keyCount > MaxKeyCount || slices.ContainsFunc(otherCounts, func(count int) bool { return count != keyCount }) {
		return fmt.Errorf("%w: %s has %d keys (limit %d) and lists of lengths %v",
			ErrMalformed, name, keyCount, MaxKeyCount, otherCounts)
	}
	return nil
}

// EncodeRequests returns the requests in key order, or nil if there are none.
func EncodeRequests(requests []discovery.FileRequest) *trackerpb.Requests {
	if len(requests) == 0 {
		return nil
	}
	requests, keys := SortByKey(requests, func(request discovery.FileRequest) index.BlobKey { return request.Key })
	encoded := &trackerpb.Requests{Keys: keys}
	for _, request := range requests {
		encoded.Sizes = append(encoded.Sizes, uint64(request.Size))
		encoded.Options = append(encoded.Options,
			uint32(request.SourceCount)<<3|packBits(request.MirrorMiss, request.Slow, request.Relay))
	}
	return encoded
}

// DecodeRequests is the inverse of [EncodeRequests].
func DecodeRequests(encoded *trackerpb.Requests) ([]discovery.FileRequest, error) {
	err := CheckListLengths("request list", len(encoded.GetKeys()), len(encoded.GetSizes()), len(encoded.GetOptions()))
	if err != nil {
		return nil, err
	}
	requests := slices.Grow([]discovery.FileRequest(nil), len(encoded.GetKeys()))
	for key := range discovery.DecodeKeys(encoded.GetKeys()) {
		size, options := encoded.Sizes[len(requests)], encoded.Options[len(requests)]
		if size > index.MaxBlobSize {
			return nil, fmt.Errorf("%w: blob %d has size %d, above the limit %d",
				ErrMalformed, key, size, int64(index.MaxBlobSize))
		}
		requests = append(requests, discovery.FileRequest{
			Key: key, Size: int64(size), SourceCount: int(options >> 3),
			MirrorMiss: options&1 != 0, Slow: options&2 != 0, Relay: options&4 != 0,
		})
	}
	return requests, nil
}

// DecodeFileReplies returns the replies in key order.
func DecodeFileReplies(encoded *trackerpb.FileReplies) ([]discovery.FileReply, error) {
	err := CheckListLengths("reply list", len(encoded.GetKeys()), len(encoded.GetOptions()),
		len(encoded.GetDownloaderCounts()))
	if err != nil {
		return nil, err
	}
	replies := slices.Grow([]discovery.FileReply(nil), len(encoded.GetKeys()))
	leases := encoded.GetLeaseBytes()
	for key := range discovery.DecodeKeys(encoded.GetKeys()) {
		options := encoded.Options[len(replies)]
		reply := discovery.FileReply{
			Key: key, HolderCount: int(options >> 2), DownloaderCount: int(encoded.DownloaderCounts[len(replies)]),
			OriginAccess: options&1 != 0,
		}
		if len(replies) < len(encoded.BlockedCounts) {
			reply.BlockedCount = int(encoded.BlockedCounts[len(replies)])
		}
		if options&2 != 0 {
			if len(leases) == 0 {
				return nil, fmt.Errorf("%w: the lease of blob %d has no size", ErrMalformed, key)
			}
			reply.LeaseBytes, leases = int64(min(leases[0], index.MaxBlobSize)), leases[1:]
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

// DecodeReply is the inverse of [ReplyEncoder.EncodeReply].
func DecodeReply(message *trackerpb.ServerMessage) (discovery.Reply, error) {
	if len(message.Contacts) > MaxPeerCount {
		return discovery.Reply{}, fmt.Errorf("%w: %d contacts exceed the limit %d",
			ErrMalformed, len(message.Contacts), MaxPeerCount)
	}
	contacts := slices.Grow([]discovery.Contact(nil), len(message.Contacts))
	for _, encoded := range message.Contacts {
		contact, err := DecodeContact(encoded)
		if err != nil {
			return discovery.Reply{}, err
		}
		contacts = append(contacts, contact)
	}
	files, err := DecodeFileReplies(message.Files)
	return discovery.Reply{
		Contacts: contacts, Files: files, Spare: decodeSpareGrant(message.SpareGrant),
		RetryAfter: min(time.Duration(message.RetryAfterMilliseconds)*time.Millisecond, discovery.MaxRetryDelay),
	}, err
}

// TakeChunk removes and returns as many leading items as one list of a message may hold.
func TakeChunk[Item any](items *[]Item) []Item {
	chunk := (*items)[:min(len(*items), MaxKeyCount)]
	*items = (*items)[len(chunk):]
	return chunk
}

// EncodeAnnounce splits announce into messages that are within the limits. A tracker applies removals,
// completions and requests in this order, so a list starts in the message in which the previous one ends.
func EncodeAnnounce(announce discovery.Announce) []*trackerpb.ClientMessage {
	var neighbors []uint64
	for _, neighbor := range announce.Neighbors[:min(len(announce.Neighbors), MaxPeerCount)] {
		neighbors = append(neighbors, uint64(neighbor))
	}
	var messages []*trackerpb.ClientMessage
	for len(announce.Removed)+len(announce.Completed)+len(announce.Requests) > 0 ||
		(len(messages) == 0 && (announce.Wait != nil || announce.UploadRate > 0)) {
		message := &trackerpb.ClientMessage{RemovedKeys: discovery.EncodeKeys(TakeChunk(&announce.Removed))}
		if len(announce.Removed) == 0 {
			message.CompletedKeys = discovery.EncodeKeys(TakeChunk(&announce.Completed))
		}
		if len(announce.Removed)+len(announce.Completed) == 0 && len(announce.Requests) > 0 {
			message.Requests = EncodeRequests(TakeChunk(&announce.Requests))
			message.Neighbors, message.IsBackground = neighbors, announce.IsBackground
		}
		messages = append(messages, message)
	}
	if len(messages) > 0 {
		messages[0].UploadRate = uint64(max(announce.UploadRate, 0))
		messages[0].PunchOutcome = uint32(announce.Punches)
		messages[len(messages)-1].WaitReport = encodeWaitReport(announce.Wait)
	}
	return messages
}

// DecodeAnnounce returns the announce in one message.
func DecodeAnnounce(message *trackerpb.ClientMessage) (discovery.Announce, error) {
	if err := CheckListLengths("key list", max(len(message.CompletedKeys), len(message.RemovedKeys))); err != nil {
		return discovery.Announce{}, err
	}
	if peerCount := max(len(message.Neighbors), len(message.ConnectTargets)); peerCount > MaxPeerCount {
		return discovery.Announce{}, fmt.Errorf("%w: %d peers exceed the limit %d",
			ErrMalformed, peerCount, MaxPeerCount)
	}
	requests, err := DecodeRequests(message.Requests)
	announce := discovery.Announce{
		Requests:     requests,
		Completed:    decodeKeyList(message.CompletedKeys),
		Removed:      decodeKeyList(message.RemovedKeys),
		UploadRate:   max(int64(message.UploadRate), 0),
		Punches:      discovery.PunchOutcome(min(message.PunchOutcome, uint32(discovery.PunchesFail))),
		Wait:         decodeWaitReport(message.WaitReport),
		IsBackground: message.IsBackground,
	}
	announce.Neighbors = slices.Grow(announce.Neighbors, len(message.Neighbors))
	for _, neighbor := range message.Neighbors {
		announce.Neighbors = append(announce.Neighbors, discovery.PeerID(neighbor))
	}
	return announce, err
}

func decodeKeyList(differences []uint64) []index.BlobKey {
	return slices.AppendSeq(slices.Grow([]index.BlobKey(nil), len(differences)), discovery.DecodeKeys(differences))
}
