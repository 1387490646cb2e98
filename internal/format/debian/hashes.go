package debian

import (
	"crypto"
	_ "crypto/md5"    // Registers crypto.MD5.
	_ "crypto/sha1"   // Registers crypto.SHA1.
	_ "crypto/sha512" // Registers crypto.SHA512.
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"strings"
)

// OtherHashes holds the hexadecimal hashes besides SHA-256 that an index lists for a file.
// apt verifies each one that is not empty.
type OtherHashes struct {
	MD5, SHA1, SHA512 string
}

// Verify returns an error unless content has every hash of h.
func (h OtherHashes) Verify(content io.Reader) error {
	listed := map[crypto.Hash]string{crypto.MD5: h.MD5, crypto.SHA1: h.SHA1, crypto.SHA512: h.SHA512}
	hashers := map[crypto.Hash]hash.Hash{}
	var writers []io.Writer
	for algorithm, expected := range listed {
		if expected != "" {
			hashers[algorithm] = algorithm.New()
			writers = append(writers, hashers[algorithm])
		}
	}
	if _, err := io.Copy(io.MultiWriter(writers...), content); err != nil {
		return err
	}
	for algorithm, hasher := range hashers {
		if actual := hex.EncodeToString(hasher.Sum(nil)); !strings.EqualFold(actual, listed[algorithm]) {
			return fmt.Errorf("its %s hash is %s, but the listed one is %.140q", algorithm, actual, listed[algorithm])
		}
	}
	return nil
}
