package aptmethod

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/aptprotocol"
)

// readResponse returns the event for the peer's response to d. An error ends the connection.
func (m *method) readResponse(d *download, response *http.Response) (event, error) {
	hasHeader := func(name string) bool { return response.Header.Get(name) != "" }
	m.gateway.isPeerOnHold.Store(hasHeader(aptprotocol.HoldHeader))
	m.gateway.hasResponse.Store(true)
	switch status := response.StatusCode; {
	case status == http.StatusOK && hasHeader(aptprotocol.PlainHeader):
		return m.savePlainFile(d, response)
	case status == http.StatusOK:
		return m.saveFile(d, response)
	case status == http.StatusFound && d.release == nil:
		return eventRepeat, nil // The patch of an index is still arriving.
	case status == http.StatusConflict:
		// apt ignores the failure of an index of patches, and requests the whole index.
		m.sendToApt(d, newFailure(d.uri(), "pkgswarm patches this index"))
		return eventAnswered, nil
	case status == http.StatusGone:
		m.reportWithdrawal(d, response.Header.Get(aptprotocol.ReasonHeader))
		return eventAnswered, nil
	case status == http.StatusGatewayTimeout, status == http.StatusInsufficientStorage:
		return eventDeferred, nil
	case status == http.StatusNotFound && hasHeader(aptprotocol.UnconfirmedHeader):
		return eventMissingUnconfirmed, nil
	case status == http.StatusNotFound && hasHeader(aptprotocol.DetachedSuiteHeader):
		return eventMissingInRelease, nil
	case status == http.StatusNotFound:
		return eventMissing, nil
	case d.release != nil && !hasHeader(aptprotocol.HoldHeader):
		return eventFailed, errReleaseRefused
	case hasHeader(aptprotocol.CutOffHeader):
		if hasHeader(aptprotocol.InterruptedHeader) {
			m.outage.recordInterruption()
		}
		return eventOffline, nil
	default:
		return eventFailed, nil
	}
}

// saveFile saves the body of response, and sets d.peerResult unless it declines the file.
func (m *method) saveFile(d *download, response *http.Response) (event, error) {
	requestedPath := d.outputPath()
	outputPath, expectedHash := requestedPath, d.SHA256
	hashes := newHashSet(d.acquire)
	isUncompressed := response.Header.Get(aptprotocol.UncompressedHeader) != ""
	if isUncompressed {
		if !d.isCompressedIndex() {
			return eventFailed, fmt.Errorf("%s is not a compressed index, but its response has %s",
				d.Path, aptprotocol.UncompressedHeader)
		}
		// apt copies the file to the list's own name. It sets the owner and the mode only of such a copy.
		outputPath, expectedHash, hashes = requestedPath+".uncompressed", "", nil
		os.Remove(outputPath) // apt leaves the file after a failed copy.
		if !m.reserveIndexSpace(d, response.ContentLength) {
			return eventDeferred, nil // The compressed index of a mirror or a server needs less space.
		}
	}
	size := strconv.FormatInt(response.ContentLength, 10)
	if d.release != nil {
		outputPath += peerSuffix
	} else {
		m.reportStart(d, response.ContentLength)
	}
	err := saveBody(response, outputPath, hashes, expectedHash, d.maxSize(isUncompressed))
	isAborted := errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, new(*net.OpError))
	if isAborted {
		m.outage.recordInterruption()
	}
	d.hasPeerPrefix = isAborted && !d.isIndex() && applyModTime(response, outputPath) == nil
	if err != nil {
		if !d.hasPeerPrefix {
			os.Remove(outputPath)
		}
		return eventFailed, err
	}

	done := child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", outputPath).WithHeader("Size", size)
	if !isUncompressed {
		// apt also recognizes an unchanged release file by its hash, and verifies the signature.
		done = hashes.appendHeaders(done).WithHeader("Checksum-FileSize-Hash", size)
	}
	if d.release != nil {
		signature := response.Header.Get(aptprotocol.DetachedSignatureHeader)
		d.release.signature, _ = base64.StdEncoding.DecodeString(signature)
	}
	if isUncompressed {
		// apt checks an index twice: as downloaded, and after decompression against the signed hash of the
		// uncompressed form. The message passes the first check, and apt applies the second to outputPath.
		// Unless requestedPath exists, apt would link it to outputPath and try to decompress it.
		if err := foreignfile.WriteFile(requestedPath, nil, 0o644); err != nil {
			return eventFailed, err
		}
		done = d.appendExpectedHashes(done)
	}
	d.peerResult = done
	return eventDelivered, nil
}

// appendExpectedHashes makes done report the hashes that apt expects, so that apt does not hash the file.
func (d *download) appendExpectedHashes(done child.Message) child.Message {
	for _, algorithm := range slices.Sorted(maps.Keys(hashConstructors)) {
		for _, value := range d.acquire.ListValues("Expected-" + algorithm) {
			done = done.WithHeader(algorithm+"-Hash", value)
		}
	}
	return done
}

// isCompressedIndex reports whether apt will decompress the file and verify the result. It does so only for
// an index of a source. A redirect can change neither header.
func (d *download) isCompressedIndex() bool {
	switch filepath.Ext(d.acquire.LookupValue("Filename")) {
	case ".xz", ".gz", ".bz2", ".lzma", ".lz4", ".zst":
		return d.isIndex() && d.repositoryURI() != "" && !strings.Contains(filepath.Base(d.outputPath()), ".diff_")
	default:
		return false
	}
}

// maxSize returns the size limit that apt sets for the file, or else maxUncompressedIndexSize.
func (d *download) maxSize(isUncompressed bool) int64 {
	const maxUncompressedIndexSize = 4 << 30
	for _, name := range []string{"Expected-Checksum-FileSize", "Maximum-Size"} {
		if size, err := strconv.ParseInt(d.acquire.LookupValue(name), 10, 64); err == nil && !isUncompressed {
			return size
		}
	}
	return maxUncompressedIndexSize
}

// saveBody writes the body of response to outputPath and to hashes. Its SHA-256 must be expectedHash if that is set.
func saveBody(response *http.Response, outputPath string, hashes hashSet, expectedHash string, maxSize int64) error {
	if response.ContentLength < 0 || response.ContentLength > maxSize {
		return fmt.Errorf("size of %s: expected at most %d, actual %d", outputPath, maxSize, response.ContentLength)
	}
	file, err := foreignfile.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o666)
	if err != nil {
		return err
	}
	if err := errors.Join(hashes.copyAndHash(file, response.Body, response.ContentLength), file.Close()); err != nil {
		return err
	}
	if expectedHash != "" && hashes.formatHash(sha256Name) != expectedHash {
		return fmt.Errorf("SHA-256 of %s: expected %s, actual %s",
			outputPath, expectedHash, hashes.formatHash(sha256Name))
	}
	return applyModTime(response, outputPath)
}

// applyModTime dates outputPath. apt sends that time to its mirror in If-Modified-Since or If-Range, so a future one
// would hide the mirror's later versions.
func applyModTime(response *http.Response, outputPath string) error {
	modTime, err := http.ParseTime(response.Header.Get("Last-Modified"))
	if err != nil || modTime.After(time.Now()) {
		return nil
	}
	timestamp := unix.NsecToTimespec(max(modTime.Unix(), 0) * int64(time.Second))
	return unix.UtimesNanoAt(unix.AT_FDCWD, outputPath, []unix.Timespec{timestamp, timestamp}, unix.AT_SYMLINK_NOFOLLOW)
}
