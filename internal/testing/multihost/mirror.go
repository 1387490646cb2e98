package multihost

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// metadataTimeout limits one transfer of metadata, which a partition can stall.
	metadataTimeout = 20 * time.Second
	// minSyncTime is how long before the audit a mirror starts its last synchronization.
	minSyncTime = 5 * time.Second
)

// metadataUpdate holds the files that publishes have added to the archive. A mirror
// generates everything else from the seed, in place of a transfer with rsync.
type metadataUpdate struct {
	Contents map[string][]byte
	// StateTime is the modification time of the state file, in Unix nanoseconds.
	StateTime int64
	// ArchiveVersion is the last archive generation that the origin had acknowledged before the read.
	ArchiveVersion int
}

// serveHTTP serves handler on port until the plan ends.
func (d *driver) serveHTTP(ctx context.Context, port uint16, handler http.Handler) error {
	listener, err := d.Host.Listen(d.spec.formatAddress(port))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // Serve returns when the server is closed.
	defer server.Close()
	return d.waitForEnd(ctx)
}

func (d *driver) serveArchive(ctx context.Context) error {
	return d.serveHTTP(ctx, servicePort, http.FileServer(http.Dir(d.formatArchiveDirectory())))
}

// serveMetadata answers "GET /TIME" with the metadata files that were modified at or after TIME,
// and the requests of [driver.waitForAcknowledgement].
func (d *driver) serveMetadata(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.Handle("GET "+acknowledgementPath+"{generation}", d.acknowledgementTimes)
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		since, err := strconv.ParseInt(filepath.Base(request.URL.Path), 10, 64)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		acknowledgement := d.acknowledgement.Load()
		update, err := readMetadata(os.DirFS(d.formatArchiveDirectory()), since)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if acknowledgement != nil {
			update.ArchiveVersion = acknowledgement.ArchiveVersion
		}
		_ = gob.NewEncoder(writer).Encode(update) // The mirror detects a truncated response.
	})
	return d.serveHTTP(ctx, metadataPort, mux)
}

func readMetadata(archive fs.FS, since int64) (metadataUpdate, error) {
	// A publish writes the state last, so everything that it refers to is found afterwards.
	stateInfo, statError := fs.Stat(archive, index.StatePath)
	state, readError := fs.ReadFile(archive, index.StatePath)
	if err := errors.Join(statError, readError); err != nil {
		return metadataUpdate{}, err
	}
	update := metadataUpdate{
		Contents: map[string][]byte{index.StatePath: state}, StateTime: stateInfo.ModTime().UnixNano(),
	}
	if update.StateTime == since {
		return update, nil
	}
	return update, fs.WalkDir(archive, index.MetadataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path == index.StatePath {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.ModTime().UnixNano() >= since {
			update.Contents[path], err = fs.ReadFile(archive, path)
		}
		return err
	})
}

func (d *driver) runMirror(ctx context.Context) error {
	swarm, err := index.LoadSwarm(filepath.Join(d.PlanDirectory, initDirectoryName, "swarm.toml"))
	if err != nil {
		return err
	}
	writer := workload.NewWriter(d.archive, d.formatArchiveDirectory())
	var since int64
	for generation := 1; generation <= d.plan.computeFinalGeneration(); generation++ {
		syncTime := d.plan.computePublishStart(generation)
		if generation > d.plan.HistoryCount {
			if syncTime, err = d.waitForAcknowledgement(ctx, generation); err != nil {
				return err
			}
			if syncTime += d.plan.MirrorSyncDelay; syncTime+minSyncTime > d.plan.computeAuditStart() {
				return nil
			}
		}
		if generation > 1 {
			if err := d.sleepUntil(ctx, syncTime); err != nil {
				return err
			}
		}
		if err := writer.WriteGeneration(generation); err != nil {
			return err
		}
		var update metadataUpdate
		if err := d.retryUntilAudit(ctx, func(ctx context.Context) error {
			if update, err = fetchFromOrigin[metadataUpdate](ctx, d, fmt.Sprintf("/%d", since)); err != nil {
				return err
			}
			if update.ArchiveVersion < generation {
				return fmt.Errorf("the origin's archive has generation %d", update.ArchiveVersion)
			}
			_, err := swarm.VerifyState(update.Contents[index.StatePath])
			return err
		}); err != nil {
			return fmt.Errorf("fetch the metadata of generation %d: %w", generation, err)
		}
		if err := update.writeFiles(d.formatArchiveDirectory()); err != nil {
			return err
		}
		since = update.StateTime
	}
	return nil
}

// fetchFromOrigin decodes the response of the origin's driver to a request for path.
func fetchFromOrigin[Result any](ctx context.Context, d *driver, path string) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet,
		"http://"+d.plan.findOrigin().formatAddress(metadataPort)+path, nil)
	if err != nil {
		return result, err
	}
	response, err := d.Host.NewHTTPClient().Do(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return result, testbed.StatusError{StatusCode: response.StatusCode}
	}
	err = gob.NewDecoder(response.Body).Decode(&result)
	return result, err
}

// writeFiles adds the update to archiveDirectory, the state last.
func (u metadataUpdate) writeFiles(archiveDirectory string) error {
	paths := slices.DeleteFunc(slices.Collect(maps.Keys(u.Contents)), func(path string) bool {
		return path == index.StatePath
	})
	for _, relativePath := range append(paths, index.StatePath) {
		if !filepath.IsLocal(relativePath) {
			return fmt.Errorf("the metadata path %q is outside the archive", relativePath)
		}
		path := filepath.Join(archiveDirectory, relativePath)
		err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755),
			renameio.WriteFile(path, u.Contents[relativePath], 0o644))
		if err != nil {
			return err
		}
	}
	return nil
}
