package tracker

import (
	"errors"
	"fmt"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/tracker/sourcetable"
)

// encodeUpdate splits update into messages that are within the limits.
func encodeUpdate(update sourcetable.Update) []*trackerpb.LinkMessage {
	var messages []*trackerpb.LinkMessage
	for len(messages) == 0 || len(update.Memberships)+len(update.Queries)+len(update.Decisions) > 0 {
		message := &trackerpb.LinkMessage{
			PeerId: uint64(update.Peer), Memberships: encodeMemberships(trackerwire.TakeChunk(&update.Memberships)),
		}
		if len(update.Memberships) == 0 {
			message.Queries = trackerwire.EncodeRequests(trackerwire.TakeChunk(&update.Queries))
			message.Decisions = encodeMemberships(trackerwire.TakeChunk(&update.Decisions))
		}
		messages = append(messages, message)
	}
	if d := update.Description; d != nil {
		messages[0].Description = &trackerpb.PeerDescription{
			Address: trackerwire.AppendAddress(nil, d.Address), Reachable: d.Reachable,
			UploadRate:       uint64(d.UploadRate),
			IsPortTranslated: d.IsPortTranslated, HasIpv6: d.HasIPv6,
			Ipv6Address: trackerwire.AppendAddress(nil, d.IPv6Address),
		}
	}
	last := messages[len(messages)-1]
	last.ConnectTarget, last.Departed = uint64(update.ConnectTarget), update.Departed
	last.SupplementBytes, last.SpareBytes = update.BudgetChange.Bytes, uint64(update.BudgetChange.SpareBytes)
	return messages
}

func decodeUpdate(message *trackerpb.LinkMessage) (sourcetable.Update, error) {
	update := sourcetable.Update{
		Peer: discovery.PeerID(message.PeerId), ConnectTarget: discovery.PeerID(message.ConnectTarget),
		Departed:     message.Departed,
		BudgetChange: sourcetable.BudgetChange{Bytes: message.SupplementBytes, SpareBytes: int64(message.SpareBytes)},
	}
	if d := message.Description; d != nil {
		update.Description = &sourcetable.Description{
			Address: trackerwire.DecodeAddress(d.Address), Reachable: d.Reachable, UploadRate: int64(d.UploadRate),
			IsPortTranslated: d.IsPortTranslated, HasIPv6: d.HasIpv6,
			IPv6Address: trackerwire.DecodeAddress(d.Ipv6Address),
		}
		if !update.Description.Address.IsValid() {
			return update, fmt.Errorf("%w: peer address of %d bytes", trackerwire.ErrMalformed, len(d.Address))
		}
	}
	var membershipsErr, queriesErr, decisionsErr error
	update.Memberships, membershipsErr = decodeMemberships(message.Memberships)
	update.Queries, queriesErr = trackerwire.DecodeRequests(message.Queries)
	update.Decisions, decisionsErr = decodeMemberships(message.Decisions)
	return update, errors.Join(membershipsErr, queriesErr, decisionsErr)
}

func encodeMemberships(memberships []sourcetable.Membership) *trackerpb.Memberships {
	if len(memberships) == 0 {
		return nil
	}
	memberships, keys := trackerwire.SortByKey(memberships, func(membership sourcetable.Membership) index.BlobKey {
		return membership.Key
	})
	encoded := &trackerpb.Memberships{Keys: keys, Flags: make([]byte, len(keys))}
	for membershipIndex, membership := range memberships {
		encoded.Flags[membershipIndex] = byte(membership.Flags)
	}
	return encoded
}

func decodeMemberships(encoded *trackerpb.Memberships) ([]sourcetable.Membership, error) {
	err := trackerwire.CheckListLengths("membership list", len(encoded.GetKeys()), len(encoded.GetFlags()))
	if err != nil {
		return nil, err
	}
	var memberships []sourcetable.Membership
	for key := range discovery.DecodeKeys(encoded.GetKeys()) {
		memberships = append(memberships, sourcetable.Membership{
			Key: key, Flags: sourcetable.Flags(encoded.Flags[len(memberships)]),
		})
	}
	return memberships, nil
}
