package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
)

func TestResumedDownloadNeverJoinsTwoVersions(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	peer := s.startPeer()
	var validators []string
	for version := range uint64(4) {
		filePath := filepath.Join(s.ArchiveDirectory, "image")
		s.writeFile(filePath, strings.Repeat(fmt.Sprint(version), 10))
		s.requireNoError(os.Chtimes(filePath, time.Time{}, time.Unix(1e9, 0)))
		s.publishDirectory()
		s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(int(version)+1)))
		requestRange := func(address, validator string) *http.Response {
			request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+address+"/image", nil)
			s.requireNoError(err)
			request.Header = http.Header{"Range": {"bytes=5-"}, "If-Range": {validator}}
			response, err := s.Router.NewHTTPClient().Do(request)
			s.requireNoError(err)
			response.Body.Close()
			return response
		}
		for _, validator := range validators {
			for _, address := range []string{peer.GatewayAddress, s.Origin.Address} {
				requireEqual(
					t,
					"status for If-Range "+validator,
					http.StatusOK,
					requestRange(address, validator).StatusCode,
				)
			}
		}
		validators = append(validators, requestRange(peer.GatewayAddress, "").Header.Get("Last-Modified"))
	}
}

func TestArchiveThatExpandsWithoutLimitIsRefused(t *testing.T) {
	t.Parallel()
	// The index has 64 MB, and compresses to about 10 kB.
	const writeSuite = `; mkdir -p dists/s; cd dists/s; yes "$paragraph" | head -c 64000000 >Packages
		xz -0 -k Packages; apt-ftparchive --no-md5 --no-sha1 --no-sha512 release . >Release; rm Packages`
	for name, test := range map[string]struct{ script, expectedCause string }{
		"paragraphs": {
			`touch p.deb; ` +
				`paragraph=$(printf 'Package: p\nFilename: p.deb\nSize: 0\nSHA256: %.64s\nSection: admin/xy\n\r' \
				"$(sha256sum p.deb)")` + writeSuite,
			"above the limit",
		},
		"newlines": {"paragraph=" + writeSuite, "above the limit"},
		"symlinks": {
			"mkdir 0; touch 0/file; for n in $(seq 12); do mkdir $n; ln -s ../$((n-1)) $n/a; ln -s a $n/b; done",
			"symlinks give the directory more than",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSwarm(t, testbed.Config{})
			s.requireNoError(os.MkdirAll(s.ArchiveDirectory, 0o755))
			command := testbed.NewCommand(context.WithoutCancel(s.ctx), "sh", "-ec", test.script)
			command.Dir = s.ArchiveDirectory
			_, err := s.Router.RunCommand(command)
			s.requireNoError(err)
			_, err = s.Publish(s.ctx)
			s.requireSubstring(fmt.Sprint(err), test.expectedCause)
		})
	}
}

func TestListEscapesControlCharacters(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishTree(map[string]string{"ü\x1b[2J\n\u009b": "content"})
	peer := s.startPeer()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.requireSubstring(s.runCommand(peer, "list"), `ü\x1b[2J\n\u009b`)
}

func TestFileThatNoIndexListsMayChange(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.writeGeneration()
	peer := s.startPeer()
	paths := []string{"images/rootfs_latest.tar.gz", "pool/README"}
	for version := range uint64(2) {
		for _, path := range paths {
			s.writeFile(filepath.Join(s.ArchiveDirectory, path), fmt.Sprint(version))
		}
		s.publishDirectory()
		s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(int(version)+1)))
		for _, path := range paths {
			s.requireContent(peer, path, fmt.Sprint(version))
		}
	}
}
