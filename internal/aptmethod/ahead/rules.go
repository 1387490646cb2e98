// Package ahead owns the state in which apt's lists are ahead of its mirror: when a suite enters it, the record that
// it has, and when it returns to the mirror's lists. The rules do no I/O; their callers supply the facts.
package ahead

import (
	"sync"

	"pkgswarm/internal/format/debian"
)

// Update has the facts about one suite during an update in which the peer has delivered a release file.
type Update struct {
	// Present describes the file in apt's lists. It and Mirror are zero without a file.
	Peer, Mirror, Present debian.ReleaseIdentity
	IsOnHold              bool
	// HasMirrorFailed is set if no mirror that apt would try has sent a release file.
	HasMirrorFailed bool
	// IsValidNow is set if the machine's clock is within the validity of the peer's file.
	IsValidNow bool
	// IsAptEnabled is set unless the lists belong to another root, whose own apt does not use pkgswarm.
	IsAptEnabled bool

	// The slow checks may run concurrently.
	// IsAuthentic reports whether the peer's file may decide what apt installs from this source.
	IsAuthentic func() bool
	// HasSelectedIndexes reports whether the generation has every index that the machine's sources select.
	HasSelectedIndexes func() bool
	// CanDownloadPackages reports whether apt can get the files that its mirror lacks, even after the peer has stopped.
	CanDownloadPackages func() bool
}

// UsesPeerRelease reports whether apt gets the peer's release file. The caller must then call [Records.Save].
func (u Update) UsesPeerRelease() bool {
	isPresent := u.Peer.TextHash != "" && u.Peer.TextHash == u.Present.TextHash
	switch {
	case u.IsOnHold:
		return u.IsAuthentic()
	case !u.IsValidNow || !u.IsAptEnabled:
		return false
	case !u.HasMirrorFailed && !u.Peer.IsLaterVersionOf(u.Mirror):
		return false
	case isPresent:
		return u.IsAuthentic() // apt would keep these lists anyway. Only [Review] ends that.
	case u.HasMirrorFailed:
		return (u.Present.TextHash == "" || u.Peer.IsSameSuite(u.Present)) &&
			passAll(u.IsAuthentic, u.HasSelectedIndexes)
	default:
		return passAll(u.IsAuthentic, u.HasSelectedIndexes, u.CanDownloadPackages)
	}
}

// passAll runs checks concurrently, and reports whether each returns true.
func passAll(checks ...func() bool) bool {
	var group sync.WaitGroup
	failures := make(chan struct{}, len(checks))
	for _, check := range checks {
		group.Go(func() {
			if !check() {
				failures <- struct{}{}
			}
		})
	}
	group.Wait()
	return len(failures) == 0
}

// Review has the facts about a suite that is ahead, before an update. Each check runs only if the earlier ones
// permit a return.
type Review struct {
	Record   Record
	Present  debian.ReleaseIdentity
	IsOnHold bool
	// HasDirectDownloader is set if a program is installed that requests packages only from the mirror.
	HasDirectDownloader bool
	// HasSelectedIndexes reports whether apt or the swarm has every index that the sources select by now.
	HasSelectedIndexes func() bool
	// IsServerAnswering reports whether the origin or a replica answers within the full timeout, and does not lack
	// the missing file of the record.
	IsServerAnswering func() bool
	// HasPendingUpgrade reports whether an upgrade would download from this source, and the peer stores every file.
	HasPendingUpgrade func() bool
	// FetchMirrorRelease describes the mirror's release file if apt accepts it, and otherwise returns zero.
	FetchMirrorRelease func() debian.ReleaseIdentity
}

// ReturnsToMirror reports whether the mirror's earlier release file replaces the present one. That is a rollback,
// so the file must be no older than any that this source has given.
func (r Review) ReturnsToMirror() bool {
	if r.IsOnHold ||
		!r.HasDirectDownloader && r.HasSelectedIndexes() && (r.IsServerAnswering() || r.HasPendingUpgrade()) {
		return false
	}
	mirror := r.FetchMirrorRelease()
	return mirror.TextHash != "" && r.Present.IsLaterVersionOf(mirror) && !mirror.Date.Before(r.Record.MirrorDate)
}
