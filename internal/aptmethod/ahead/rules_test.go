package ahead

import (
	"strconv"
	"testing"
	"time"

	"pkgswarm/internal/format/debian"
)

func describeRelease(day int) debian.ReleaseIdentity {
	return debian.ReleaseIdentity{
		Suite: "s", Date: time.Date(2024, 1, day, 0, 0, 0, 0, time.UTC), TextHash: strconv.Itoa(day),
	}
}

func returnTrue() bool  { return true }
func returnFalse() bool { return false }

func TestAptGetsThePeersReleaseOnlyIfItCanFinishWithIt(t *testing.T) {
	// Each defect changes an update in which the peer is ahead and everything else is in order.
	defects := map[string]func(*Update){
		"none":            func(*Update) {},
		"forged":          func(u *Update) { u.IsAuthentic = returnFalse },
		"expired":         func(u *Update) { u.IsValidNow = false },
		"index is absent": func(u *Update) { u.HasSelectedIndexes = returnFalse },
		"other root":      func(u *Update) { u.IsAptEnabled = false },
		"no server":       func(u *Update) { u.CanDownloadPackages = returnFalse },
		"other Suite":     func(u *Update) { u.Peer.Suite = "s-proposed" },
		"other Codename":  func(u *Update) { u.Peer.Codename = "other" },
		"other Label":     func(u *Update) { u.Peer.Label = "other" },
	}
	for name, test := range map[string]struct {
		change    func(*Update)
		tolerated map[string]bool
	}{
		"mirror lags":       {func(*Update) {}, map[string]bool{"none": true}},
		"mirror is current": {func(u *Update) { u.Mirror = u.Peer }, nil},
		"mirror is later":   {func(u *Update) { u.Mirror = describeRelease(4) }, nil},
		"mirror has failed": {
			func(u *Update) { u.Mirror, u.HasMirrorFailed = debian.ReleaseIdentity{}, true },
			map[string]bool{"none": true, "no server": true},
		},
		"apt has the peer's file": {
			func(u *Update) { u.Present = u.Peer },
			map[string]bool{"none": true, "no server": true, "index is absent": true},
		},
		"hold": {
			func(u *Update) { u.IsOnHold, u.Mirror = true, describeRelease(4) },
			map[string]bool{
				"none": true, "expired": true, "index is absent": true, "no server": true, "other Suite": true,
				"other Codename": true, "other Label": true, "other root": true,
			},
		},
	} {
		for defectName, addDefect := range defects {
			update := Update{
				Peer: describeRelease(3), Mirror: describeRelease(2), Present: describeRelease(1), IsValidNow: true,
				IsAuthentic: returnTrue, HasSelectedIndexes: returnTrue, CanDownloadPackages: returnTrue,
				IsAptEnabled: true,
			}
			test.change(&update)
			addDefect(&update)
			if actual, expected := update.UsesPeerRelease(), test.tolerated[defectName]; actual != expected {
				t.Errorf("%s, with the defect %q: expected %t, actual %t", name, defectName, expected, actual)
			}
		}
	}
}

func TestListsReturnOnlyIfTheSwarmCannotDeliverAndTheMirrorIsNoRollback(t *testing.T) {
	setMirror := func(mirror debian.ReleaseIdentity) func(*Review) {
		return func(r *Review) { r.FetchMirrorRelease = func() debian.ReleaseIdentity { return mirror } }
	}
	otherSuite := describeRelease(3)
	otherSuite.Suite = "s-proposed"
	for name, test := range map[string]struct {
		change   func(*Review)
		expected bool
	}{
		"mirror is unchanged":      {func(*Review) {}, true},
		"mirror has advanced":      {setMirror(describeRelease(3)), true},
		"mirror has caught up":     {setMirror(describeRelease(4)), false},
		"mirror replays":           {setMirror(describeRelease(1)), false},
		"mirror has another suite": {setMirror(otherSuite), false},
		"mirror is not verified":   {setMirror(debian.ReleaseIdentity{}), false},
		"hold":                     {func(r *Review) { r.IsOnHold = true }, false},
		"index is absent": {func(r *Review) {
			r.HasSelectedIndexes, r.IsServerAnswering, r.HasPendingUpgrade = returnFalse, returnTrue, returnTrue
		}, true},
		"nala is installed": {func(r *Review) {
			r.HasDirectDownloader, r.IsServerAnswering, r.HasPendingUpgrade = true, returnTrue, returnTrue
		}, true},
		"index is absent on hold": {func(r *Review) { r.HasSelectedIndexes, r.IsOnHold = returnFalse, true }, false},
		"server answers":          {func(r *Review) { r.IsServerAnswering = returnTrue }, false},
		"peer has the upgrade":    {func(r *Review) { r.HasPendingUpgrade = returnTrue }, false},
	} {
		review := Review{
			Record: Record{MirrorDate: describeRelease(2).Date}, Present: describeRelease(4),
			IsServerAnswering: returnFalse, HasPendingUpgrade: returnFalse, HasSelectedIndexes: returnTrue,
		}
		setMirror(describeRelease(2))(&review)
		test.change(&review)
		if actual := review.ReturnsToMirror(); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}
