package replication

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

const (
	// manifestInterval limits the life of the pins whose release was lost, as in a crash of the origin.
	manifestInterval = 6 * time.Hour
)

// passInput is the work of one pass.
type passInput struct {
	status                                 receiverStatus
	earlyBlobs                             map[index.Hash]bool
	releases                               map[index.Hash]uint64
	changes                                []*Change
	checkSerial, sweepSerial, recordSerial uint64
}

// takePassInput empties the member's queues. A failed pass loses them, which costs only time and space.
// The caller holds set.mutex.
func (m *member) takePassInput() *passInput {
	input := &passInput{
		status: m.status, earlyBlobs: m.earlyBlobs, releases: m.releases, changes: slices.Clone(m.set.recentChanges),
		checkSerial: m.set.checkSerial, sweepSerial: m.set.sweepSerial, recordSerial: m.set.recordSerial,
	}
	m.earlyBlobs, m.releases = map[index.Hash]bool{}, map[index.Hash]uint64{}
	return input
}

// synchronizer completes one instance of a replica. Only the goroutine of the passes uses it.
type synchronizer struct {
	Config
	member *member
	client client
	// pinnedVersions holds the versions whose contents the replica has pinned.
	pinnedVersions map[CatalogVersion]bool
	manifestTime   time.Time
	// lastDecided is that of the source at the last manifest.
	lastDecided uint64
	// missing is the replica's last answer.
	missing missingList
	// checkedSerial and savedRecordSerial are those of the input of the last successful pass.
	checkedSerial, savedRecordSerial uint64
	hasMergedRecords                 bool
}

func newSynchronizer(m *member, instance string) *synchronizer {
	return &synchronizer{
		Config: m.set.config, member: m, client: client{m.client.transport, instance},
		pinnedVersions: map[CatalogVersion]bool{},
	}
}

// runPass makes the replica complete for the catalog's generation and for the change of a running publish.
// It sends no request if nothing has changed.
func (s *synchronizer) runPass(ctx context.Context, input *passInput) (verifiedState, error) {
	version := s.Source.ReadCatalogVersion()
	if err := s.sendReleases(ctx, input.releases); err != nil {
		return verifiedState{}, err
	}
	needsManifest := !s.isDerivable(version, input.changes) || time.Since(s.manifestTime) > manifestInterval ||
		s.Source.ReadLastDecided() > max(s.lastDecided, version.Generation)
	// Another origin may have written the records together with the generation that this one has skipped.
	s.hasMergedRecords = s.hasMergedRecords && !needsManifest
	if err := s.exchangeRecords(ctx, input); err != nil {
		return verifiedState{}, err
	}
	if needsManifest {
		if err := s.sendManifest(ctx); err != nil {
			return verifiedState{}, err
		}
	}
	// Until its files are stored, a change is pinned only for the catalog's generation. The origin can release those
	// pins after a failed publish, so a replica whose disk is too small gets its space back.
	var blobs []index.Blob
	for contentHash := range input.earlyBlobs {
		if blob, isStored := s.Store.LookupHash(contentHash); isStored {
			blobs = append(blobs, blob)
		}
	}
	changes := s.selectUnpinned(version, input.changes)
	for _, change := range changes {
		blobs = append(blobs, change.Blobs...)
	}
	// What has deleted one file may have deleted others.
	needsSweep := input.sweepSerial > s.checkedSerial || input.status.LossCount > s.missing.LossCount
	if len(blobs) > 0 || input.checkSerial != s.checkedSerial || needsSweep {
		query := s.formatPinQuery(version.Generation)
		if needsSweep {
			query.Set(sweepParameter, "1")
		}
		if err := s.sendPins(ctx, pinPath, query, blobs); err != nil {
			return verifiedState{}, err
		}
	}
	if err := s.uploadMissing(ctx); err != nil {
		return verifiedState{}, err
	}
	for _, change := range changes {
		if err := s.pinBlobs(ctx, pinPath, change.Generation, change.Blobs); err != nil {
			return verifiedState{}, err
		}
		s.pinnedVersions[CatalogVersion{change.Generation, version.LacksRetired}] = true
	}
	if err := s.uploadMissing(ctx); err != nil {
		return verifiedState{}, err
	}
	maps.DeleteFunc(s.pinnedVersions, func(pinned CatalogVersion, _ bool) bool {
		return pinned.Generation < version.Generation
	})
	s.checkedSerial = input.checkSerial
	return verifiedState{
		completeVersions: maps.Clone(s.pinnedVersions), checkedLossCount: s.missing.LossCount,
		checkedSerial: input.checkSerial, sweptSerial: input.sweepSerial, savedRecordSerial: s.savedRecordSerial,
		excusedHashes: collectHashes(s.missing.Hashes),
	}, nil
}

// selectUnpinned returns those of changes that extend a pinned version, directly or through each other.
func (s *synchronizer) selectUnpinned(version CatalogVersion, changes []*Change) (selected []*Change) {
	reached := maps.Clone(s.pinnedVersions)
	for _, change := range changes {
		child := CatalogVersion{change.Generation, version.LacksRetired}
		if reached[CatalogVersion{change.Parent, version.LacksRetired}] && !reached[child] {
			selected, reached[child] = append(selected, change), true
		}
	}
	return selected
}

// isDerivable reports whether version is pinned, or follows from a pinned version through changes.
func (s *synchronizer) isDerivable(version CatalogVersion, changes []*Change) bool {
	return s.pinnedVersions[version] || slices.ContainsFunc(s.selectUnpinned(version, changes),
		func(change *Change) bool { return change.Generation == version.Generation })
}

func (s *synchronizer) sendManifest(ctx context.Context) error {
	lastDecided := s.Source.ReadLastDecided()
	manifest, err := s.Source.ReadManifest(ctx)
	if err != nil {
		return fmt.Errorf("list the origin's files: %w", err)
	}
	s.member.passMeter.AddStep()
	path, generation := pinPath, manifest.Generation
	if manifest.IsExhaustive {
		// This also ends the pins of the publishes that have failed since the manifest's generation.
		path, generation = replacePinsPath, max(generation, lastDecided)
	}
	if err := s.pinBlobs(ctx, path, generation, manifest.Blobs); err != nil {
		return err
	}
	s.lastDecided = lastDecided
	s.pinnedVersions[manifest.CatalogVersion], s.manifestTime = true, time.Now()
	return nil
}

func (s *synchronizer) pinBlobs(ctx context.Context, path string, generation uint64, blobs []index.Blob) error {
	return s.sendPins(ctx, path, s.formatPinQuery(generation), blobs)
}

func (s *synchronizer) formatPinQuery(generation uint64) url.Values {
	return url.Values{
		generationParameter: {strconv.FormatUint(generation, 10)},
		retentionParameter:  {strconv.FormatUint(s.RetainedGenerations, 10)},
		serialParameter:     {strconv.FormatUint(s.missing.Serial, 10)},
	}
}

func (s *synchronizer) sendPins(ctx context.Context, path string, query url.Values, blobs []index.Blob) error {
	missing, err := s.client.sendList(ctx, path, query, blobs)
	if err == nil {
		s.missing = missing
	}
	return err
}

func (s *synchronizer) sendReleases(ctx context.Context, releases map[index.Hash]uint64) error {
	blobsByGeneration := map[uint64][]index.Blob{}
	for contentHash, generation := range releases {
		blobsByGeneration[generation] = append(blobsByGeneration[generation], index.Blob{SHA256: contentHash})
	}
	for generation, blobs := range blobsByGeneration {
		query := url.Values{generationParameter: {strconv.FormatUint(generation, 10)}}
		if _, err := s.client.sendRequest(ctx, unpinPath, query, bytes.NewReader(encodeBlobs(blobs))); err != nil {
			s.manifestTime = time.Time{}
			return err
		}
	}
	return nil
}

// exchangeRecords writes the origin's records to the replica, after the origin has merged the replica's.
func (s *synchronizer) exchangeRecords(ctx context.Context, input *passInput) error {
	if s.hasMergedRecords && s.savedRecordSerial == input.recordSerial {
		return nil
	}
	for _, name := range []RecordName{PublishLog, PublishedEntries} {
		if err := exchangeRecord(ctx, s.client, s.Source, name, !s.hasMergedRecords); err != nil {
			return err
		}
	}
	s.hasMergedRecords, s.savedRecordSerial = true, input.recordSerial
	return nil
}

// exchangeRecord writes one record to the replica. With needsMerge, source first merges the replica's.
func exchangeRecord(ctx context.Context, replica client, source Source, name RecordName, needsMerge bool) (err error) {
	query := url.Values{nameParameter: {string(name)}}
	var stored, content []byte
	if needsMerge {
		stored, err = replica.sendRequest(ctx, readRecordPath, query, nil)
	}
	if err == nil && len(stored) > 0 {
		err = source.MergeRecord(name, stored)
	}
	if err == nil {
		content, err = source.ReadRecord(name)
	}
	if err == nil && len(content) > 0 && !bytes.Equal(content, stored) {
		_, err = replica.sendRequest(ctx, writeRecordPath, query, bytes.NewReader(content))
	}
	if err != nil {
		return fmt.Errorf("copy the record %s: %w", name, err)
	}
	return nil
}

// uploadMissing returns nil once the replica lacks no pinned content that the origin has.
func (s *synchronizer) uploadMissing(ctx context.Context) error {
	for previousCount := math.MaxInt; ; {
		var blobs []index.Blob
		var totalSize int64
		for _, contentHash := range s.missing.Hashes {
			if blob, isStored := s.Store.LookupHash(contentHash); isStored {
				blobs, totalSize = append(blobs, blob), totalSize+blob.Size
			}
		}
		if len(blobs) == 0 {
			return nil
		}
		if len(blobs) >= previousCount {
			return fmt.Errorf("%d files are missing again after their copy, including %s", len(blobs), blobs[0].SHA256)
		}
		previousCount = len(blobs)
		s.member.remainingBytes.Store(totalSize)
		// A replica that catches up also downloads the live files itself, in ascending order of their keys.
		// New files have no key. The largest start first, in one order for all replicas, so that they share reads.
		slices.SortFunc(blobs, func(left, right index.Blob) int {
			return cmp.Or(cmp.Compare(right.Key, left.Key), cmp.Compare(right.Size, left.Size),
				bytes.Compare(left.SHA256[:], right.SHA256[:]))
		})
		err := s.uploadBlobs(ctx, blobs)
		if err == nil {
			err = s.pinBlobs(ctx, pinPath, 0, nil)
		}
		if err != nil {
			return err
		}
	}
}

func (s *synchronizer) uploadBlobs(ctx context.Context, blobs []index.Blob) error {
	set, running := s.member.set, &upload{member: s.member, pendingHashes: collectHashes(listHashes(blobs))}
	s.member.updateState(func() { running.hasFailed = s.member.passErr != nil || s.member.failureCount > 0 })
	running.fetchContext, running.cancelFetches = context.WithCancel(ctx)
	defer running.cancelFetches()
	defer set.reads.beginUpload()()
	set.priorities.beginUpload(running)
	defer set.priorities.endUpload(running)
	queue := newBatchQueue(blobs, set.hasSpareReplicas())
	return parallel.ForEachLimited(ctx, uploadConcurrency, make([]struct{}, uploadConcurrency),
		func(ctx context.Context, _ int, _ struct{}) error {
			for {
				batch := queue.takeBatch(running.hasCompeted.Load())
				if len(batch) == 0 {
					return nil
				}
				if err := s.uploadBatch(ctx, running, batch); err != nil {
					return err
				}
			}
		})
}

func (s *synchronizer) uploadBatch(ctx context.Context, running *upload, batch []index.Blob) error {
	missing, err := s.client.sendList(ctx, filterPath, nil, batch)
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(slices.Clone(batch), func(blob index.Blob) bool {
		return !slices.Contains(missing.Hashes, blob.SHA256)
	})
	if len(lacking) > 0 {
		if err := s.copyBatch(ctx, running, lacking); err != nil {
			return err
		}
		s.member.updateState(func() { s.member.failureCount, s.member.passErr = 0, nil })
	}
	running.recordBatch(batch)
	s.member.remainingBytes.Add(-sumSizes(batch))
	return nil
}

// sendIntactFiles omits the files that are damaged at the origin, which are no failure of the replica.
// The first of them ends the request, so the others are found before it is repeated.
func (s *synchronizer) sendIntactFiles(ctx context.Context, running *upload, batch []index.Blob) error {
	err := s.client.sendFiles(ctx, s.Store, &s.member.set.reads, running, batch)
	if !errors.Is(err, store.ErrCorrupt) && !errors.Is(err, store.ErrMissing) {
		return err
	}
	for _, blob := range batch {
		if err := s.Store.VerifyContent(blob.SHA256); err != nil {
			return err
		}
	}
	return s.client.sendFiles(ctx, s.Store, &s.member.set.reads, running, batch)
}
