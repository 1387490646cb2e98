package trackerwire

import (
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/trackerpb"
)

func decodeByteCount(encoded uint64) int64 { return int64(min(encoded, discovery.UnlimitedBytes)) }

func encodeWaitReport(report *discovery.WaitReport) *trackerpb.WaitReport {
	if report == nil {
		return nil
	}
	return &trackerpb.WaitReport{
		IsWaiting:   report.IsWaiting,
		NeededBytes: uint64(max(report.NeededBytes, 0)),
		Vote:        uint32(report.Vote),
	}
}

func decodeWaitReport(encoded *trackerpb.WaitReport) *discovery.WaitReport {
	if encoded == nil {
		return nil
	}
	report := &discovery.WaitReport{IsWaiting: encoded.IsWaiting, NeededBytes: decodeByteCount(encoded.NeededBytes)}
	if encoded.Vote <= uint32(discovery.MirrorsCongested) {
		report.Vote = discovery.MirrorVote(encoded.Vote)
	}
	return report
}

func encodeSpareGrant(grant *discovery.SpareGrant) *trackerpb.SpareGrant {
	if grant == nil {
		return nil
	}
	return &trackerpb.SpareGrant{Bytes: uint64(grant.Bytes), IsRefused: grant.IsRefused, IsStanding: grant.IsStanding}
}

func decodeSpareGrant(encoded *trackerpb.SpareGrant) *discovery.SpareGrant {
	if encoded == nil {
		return nil
	}
	return &discovery.SpareGrant{
		Bytes: decodeByteCount(encoded.Bytes), IsRefused: encoded.IsRefused, IsStanding: encoded.IsStanding,
	}
}
