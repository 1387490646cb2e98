package aptmethod

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/withdrawal"
	"pkgswarm/internal/format/aptprotocol"
)

// handleResponse acts on the peer's response to d.
func (m *method) handleResponse(d *download, response *http.Response) error {
	isOnHold := response.Header.Get(aptprotocol.HoldHeader) != ""
	m.gateway.isPeerOnHold.Store(isOnHold)
	d.isPeerCutOff = response.Header.Get(aptprotocol.CutOffHeader) != ""
	peerStatus := withdrawal.PeerAnswered
	if d.isPeerCutOff {
		peerStatus = withdrawal.PeerOffline
	}
	mayUseMirror := response.StatusCode >= http.StatusBadRequest && response.StatusCode != http.StatusGone
	if mayUseMirror && m.refuseWithdrawn(d, peerStatus) {
		return nil
	}
	switch response.StatusCode {
	case http.StatusOK:
		return m.deliverFile(d, response)
	case http.StatusFound:
		// The patch of an index is still arriving.
		m.repeatAtPeer(d)
	case http.StatusConflict:
		// apt ignores the failure of an index of patches, and requests the whole index.
		m.toApt.WriteMessage(child.NewMessage(child.StatusFailure, d.uri()).WithHeader("Message", "pkgswarm patches this index"))
	case http.StatusGone:
		m.reportWithdrawal(d, response.Header.Get(aptprotocol.ReasonHeader))
	case http.StatusGatewayTimeout, http.StatusInsufficientStorage:
		// The mirror is the better source. If it fails, the peer may still deliver the file.
		d.isRetryable = true
		if response.Header.Get(aptprotocol.NoPackageServerHeader) != "" {
			d.lacksPackageServer, d.SourceTimeout = true, 0
		}
		m.useStockMethod(d)
	case http.StatusNotFound:
		// Only release 0.1 sends a body, because it has no PathPrefix. It cannot apply RequiresTLS.
		if response.ContentLength != 0 && !d.usesPlainPath && (d.isIndex() || !d.RequiresTLS) {
			d.usesPlainPath = true
			m.repeatAtPeer(d)
			break
		}
		d.isAbsenceUnconfirmed = response.Header.Get(aptprotocol.UnconfirmedHeader) != ""
		d.isAbsentFromSwarm = !d.isAbsenceUnconfirmed
		d.isSuiteDetached = response.Header.Get(aptprotocol.DetachedSuiteHeader) != ""
		m.useStockMethod(d)
	default:
		if d.SHA256 == "" && !isOnHold {
			return errReleaseRefused
		}
		if response.Header.Get(aptprotocol.InterruptedHeader) != "" {
			m.outage.recordInterruption()
		}
		m.useStockMethod(d)
	}
	return nil
}

// deliverFile saves the body of response and reports it to apt.
func (m *method) deliverFile(d *download, response *http.Response) error {
	requestedPath := d.acquire.LookupValue("Filename")
	outputPath := requestedPath
	expectedHash := d.SHA256
	isUncompressed := response.Header.Get(aptprotocol.UncompressedHeader) != ""
	if isUncompressed {
		if !d.isCompressedIndex() {
			return fmt.Errorf("%s is not a compressed index, but its response has %s", d.Path, aptprotocol.UncompressedHeader)
		}
		// apt copies the file to the list's own name. It sets the owner and the mode only of such a copy.
		outputPath = requestedPath + ".uncompressed"
		expectedHash = ""
		os.Remove(outputPath) // apt leaves the file after a failed copy.
		if !m.reserveIndexSpace(d, response.ContentLength) {
			// The mirror's compressed index needs less space. If no server has it, the uncompressed one may still fit.
			d.isRetryable, d.lacksIndexSpace = true, true
			m.useStockMethod(d)
			return nil
		}
	}
	size := strconv.FormatInt(response.ContentLength, 10)
	m.toApt.WriteMessage(child.NewMessage(child.StatusStart, d.uri()).WithHeader("Size", size))
	hash, err := saveBody(response, outputPath, expectedHash, d.maxSize(isUncompressed))
	isAborted := errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, new(*net.OpError))
	if isAborted {
		m.outage.recordInterruption()
	}
	d.hasPeerPrefix = isAborted && !d.isIndex() && applyModTime(response, outputPath) == nil
	if err != nil {
		if !d.hasPeerPrefix {
			os.Remove(outputPath)
		}
		return err
	}

	// Without hashes in the message, apt computes all that it expects from the file.
	done := child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", outputPath).WithHeader("Size", size)
	if d.SHA256 == "" {
		// apt recognizes an unchanged release file by its hash.
		done = done.WithHeader("SHA256-Hash", hash).WithHeader("Checksum-FileSize-Hash", size)
		m.reportRelease(d, done, response.Header)
		return nil
	}
	if isUncompressed {
		// apt checks an index twice: as downloaded, and after decompression against the signed hash of the
		// uncompressed form. The message passes the first check, and apt applies the second to outputPath.
		// Unless requestedPath exists, apt would link it to outputPath and try to decompress it.
		if err := os.WriteFile(requestedPath, nil, 0o644); err != nil {
			return err
		}
		for _, algorithm := range []string{"MD5Sum", "SHA1", "SHA256", "SHA512"} {
			for _, value := range d.acquire.ListValues("Expected-" + algorithm) {
				done = done.WithHeader(algorithm+"-Hash", value)
			}
		}
	}
	m.reportDone(d, done)
	return nil
}

// isCompressedIndex reports whether apt will decompress the file and verify the result.
func (d *download) isCompressedIndex() bool {
	switch filepath.Ext(d.acquire.LookupValue("Filename")) {
	case ".xz", ".gz", ".bz2", ".lzma", ".lz4", ".zst":
		return d.isIndex() && !strings.Contains(d.Path, ".diff/")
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

// saveBody writes the body of response to outputPath and returns its hash, which must be expectedHash if that is set.
func saveBody(response *http.Response, outputPath, expectedHash string, maxSize int64) (string, error) {
	if response.ContentLength < 0 || response.ContentLength > maxSize {
		return "", fmt.Errorf("size of %s: expected at most %d, actual %d", outputPath, maxSize, response.ContentLength)
	}
	file, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|syscall.O_NOFOLLOW, 0o666)
	if err != nil {
		return "", err
	}
	hasher := sha256.New()
	_, err = io.Copy(io.MultiWriter(file, hasher), response.Body)
	if err := errors.Join(err, file.Close()); err != nil {
		return "", err
	}
	hash := hex.EncodeToString(hasher.Sum(nil))
	if expectedHash != "" && hash != expectedHash {
		return "", fmt.Errorf("SHA-256 of %s: expected %s, actual %s", outputPath, expectedHash, hash)
	}
	return hash, applyModTime(response, outputPath)
}

// applyModTime dates outputPath. apt sends that time to its mirror in If-Modified-Since or If-Range.
func applyModTime(response *http.Response, outputPath string) error {
	if modTime, err := http.ParseTime(response.Header.Get("Last-Modified")); err == nil {
		return os.Chtimes(outputPath, modTime, modTime)
	}
	return nil
}

func (d *download) removePeerPrefix() {
	if d.hasPeerPrefix {
		d.hasPeerPrefix = false
		os.Remove(d.acquire.LookupValue("Filename"))
	}
}
