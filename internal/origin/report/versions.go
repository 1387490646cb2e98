package report

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"

	"pault.ag/go/debian/version"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/transfer/trackerclient"
)

// Version counts the online machines that store one version of a package, for any architecture.
type Version struct {
	// Version is the one in the file name, which usually lacks the epoch.
	Version     string `json:"version"`
	HolderCount int    `json:"holder_count"`
	// IsLive is false once the archive no longer has the version.
	IsLive bool `json:"live"`
	// IsWithdrawn is set if a file of the version is withdrawn.
	IsWithdrawn bool `json:"withdrawn,omitempty"`

	keys []index.BlobKey
}

// listVersions returns the live and retained versions of a package, newest first, without counts.
func (r *Reporter) listVersions(packageName string) ([]Version, error) {
	versions, roster := map[string]Version{}, r.config.States.Roster()
	for record, err := range r.config.Catalog.Records("") {
		if err != nil {
			return nil, err
		}
		rest, hasName := strings.CutPrefix(path.Base(record.Path), packageName+"_")
		if !hasName || !debian.HasPackageExtension(rest) || record.Revoked {
			continue
		}
		name, _, _ := strings.Cut(strings.TrimSuffix(rest, path.Ext(rest)), "_")
		if unescaped, err := url.PathUnescape(name); err == nil {
			name = unescaped
		}
		known := versions[name]
		versions[name] = Version{
			Version: name, IsLive: known.IsLive || !record.Retired, keys: append(known.keys, record.Key),
			IsWithdrawn: known.IsWithdrawn || roster.IsWithdrawn(record.SHA256),
		}
	}
	if len(versions) == 0 {
		return nil, fmt.Errorf("package %q: no live or retained file is named %s_VERSION_ARCHITECTURE.deb",
			packageName, packageName)
	}
	return slices.SortedFunc(maps.Values(versions), func(left, right Version) int {
		// A malformed version sorts last.
		leftVersion, _ := version.Parse(left.Version)
		rightVersion, _ := version.Parse(right.Version)
		return cmp.Or(version.Compare(rightVersion, leftVersion), strings.Compare(right.Version, left.Version))
	}), nil
}

// countHolders fills in the counts of versions. It returns warnings about counts that are not exact.
func (r *Reporter) countHolders(ctx context.Context, versions []Version) (warnings []string) {
	query, keyCount := &trackerpb.UsageQuery{}, 0
	for _, counted := range versions {
		if keyCount += len(counted.keys); keyCount > trackerwire.MaxKeyCount {
			warnings = append(warnings, fmt.Sprintf("version %s and older ones are not counted", counted.Version))
			break
		}
		keys := discovery.EncodeKeys(slices.Compact(slices.Sorted(slices.Values(counted.keys))))
		query.SurveyedGroups = append(query.SurveyedGroups, &trackerpb.HolderQuery{Keys: keys})
	}
	ctx, cancel := context.WithTimeoutCause(ctx, 2*refreshTimeout, errSilent)
	defer cancel()
	var mutex sync.Mutex
	var surveys sync.WaitGroup
	for _, tracker := range r.config.States.Roster().Trackers {
		surveys.Go(func() {
			answer, err := r.surveyTracker(ctx, tracker, query)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				warnings = append(warnings,
					fmt.Sprintf("the holders at tracker %s are not counted: %v", tracker.Address, err))
				return
			}
			if answer.IsEstimate {
				warnings = append(warnings,
					fmt.Sprintf("the holders at tracker %s are estimated from a sample", tracker.Address))
			}
			for versionIndex, holderCount := range answer.HolderCounts[:min(len(answer.HolderCounts), len(versions))] {
				versions[versionIndex].HolderCount += int(holderCount)
			}
		})
	}
	surveys.Wait()
	slices.Sort(warnings)
	return warnings
}

func (r *Reporter) surveyTracker(
	ctx context.Context, tracker index.Tracker, query *trackerpb.UsageQuery,
) (*trackerpb.UsageAnswer, error) {
	conn, err := trackerclient.DialUsage(ctx, r.config.Identity, tracker)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.SendQuery(ctx, query)
}
