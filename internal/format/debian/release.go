package debian

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"io"
	"path"
	"strings"
	"time"
)

// MaxReleaseSize limits a Release or InRelease file. It is apt's own limit.
const MaxReleaseSize = 10_000_000

// Release is the content of a suite's Release or InRelease file.
type Release struct {
	// Date and ValidUntil are zero if their fields are absent.
	Date, ValidUntil time.Time
	Architectures    []string
	// Files lists the suite's index files, relative to the suite's directory.
	Files []File
	// SHA512 maps the path of a file to its hash in lowercase hexadecimal, if one is listed.
	SHA512 map[string]string
}

// ReadRelease parses a Release or InRelease file. It does not verify the signature.
func ReadRelease(content io.Reader) (*Release, error) {
	text, err := io.ReadAll(io.LimitReader(content, MaxReleaseSize+1))
	if err != nil {
		return nil, fmt.Errorf("read Release file: %w", err)
	}
	if len(text) > MaxReleaseSize {
		return nil, fmt.Errorf("%w: size exceeds %d bytes", ErrMalformed, MaxReleaseSize)
	}
	if text, err = stripSignature(text); err != nil {
		return nil, err
	}
	var release *Release
	fieldNames := []string{"Date", "Valid-Until", "Architectures", "SHA256", "SHA512"}
	err = scanParagraphs(bytes.NewReader(text), fieldNames, func(values [][]byte) (err error) {
		if release != nil {
			return fmt.Errorf("%w: expected one paragraph", ErrMalformed)
		}
		release = &Release{Architectures: strings.Fields(string(values[2])), SHA512: map[string]string{}}
		if release.Date, err = parseDate(string(values[0])); err != nil {
			return err
		}
		if release.ValidUntil, err = parseDate(string(values[1])); err != nil {
			return err
		}
		if err := scanChecksums(values[3], release.addFile); err != nil {
			return err
		}
		return scanChecksums(values[4], release.addSHA512)
	})
	if err != nil {
		return nil, err
	}
	if release == nil {
		return nil, fmt.Errorf("%w: the file is empty", ErrMalformed)
	}
	return release, nil
}

func (r *Release) addFile(hexHash, size []byte, name string) error {
	file, err := parseFile(name, size, hexHash)
	r.Files = append(r.Files, file)
	return err
}

func (r *Release) addSHA512(hexHash, _ []byte, name string) error {
	decoded, err := hex.AppendDecode(nil, hexHash)
	if err != nil || len(decoded) != sha512.Size {
		return fmt.Errorf("%w: %s has the invalid SHA-512 hash %.140q", ErrMalformed, name, hexHash)
	}
	r.SHA512[path.Clean(name)] = hex.EncodeToString(decoded)
	return nil
}

// ListByHashPaths returns the by-hash paths under which apt may request file, relative to the suite's directory.
func (r *Release) ListByHashPaths(file File) []string {
	paths := []string{FormatByHashPath(file.Path, file.SHA256)}
	if hexHash, found := r.SHA512[file.Path]; found {
		paths = append(paths, path.Join(path.Dir(file.Path), "by-hash/SHA512", hexHash))
	}
	return paths
}

// stripSignature returns the message of a clearsigned file (RFC 9580, section 7), or text if it is unsigned.
func stripSignature(text []byte) ([]byte, error) {
	if !bytes.HasPrefix(text, []byte("-----BEGIN PGP SIGNED MESSAGE-----")) {
		return text, nil
	}
	_, body, _ := bytes.Cut(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\n\n"))
	message, signature, _ := bytes.Cut(body, []byte("\n-----BEGIN PGP SIGNATURE-----"))
	if !bytes.Contains(signature, []byte("-----END PGP SIGNATURE-----")) {
		return nil, fmt.Errorf("%w: the signed message is truncated", ErrMalformed)
	}
	return bytes.ReplaceAll(message, []byte("\n- "), []byte("\n")), nil
}

// parseDate accepts the forms that archive tools write: one or two digits for the day, and a named or numeric zone.
func parseDate(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	for _, layout := range []string{"Mon, 2 Jan 2006 15:04:05 -0700", "Mon, 2 Jan 2006 15:04:05 MST"} {
		if date, err := time.Parse(layout, text); err == nil {
			return date.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("%w: date %.80q is not in RFC 1123 format", ErrMalformed, text)
}
