package aptmethod

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"maps"
	"slices"
	"sync"

	"pkgswarm/internal/aptmethod/child"
)

const (
	sha256Name = "SHA256"
	// maxChunkSize fits the processor's cache.
	maxChunkSize = 256 << 10
	// chunkBufferCount buffers let each hash run behind the transfer.
	chunkBufferCount = 8
)

// hashConstructors is keyed by apt's names of the algorithms.
var hashConstructors = map[string]func() hash.Hash{
	"MD5Sum": md5.New, "SHA1": sha1.New, sha256Name: sha256.New, "SHA512": sha512.New,
}

// hashSet computes several hashes of one stream. Its keys are those of hashConstructors.
type hashSet map[string]hash.Hash

// newHashSet returns SHA-256, and every other algorithm for which acquire has an expected hash.
func newHashSet(acquire child.Message) hashSet {
	hashes := hashSet{}
	for algorithm, newHash := range hashConstructors {
		if algorithm == sha256Name || acquire.LookupValue("Expected-"+algorithm) != "" {
			hashes[algorithm] = newHash()
		}
	}
	return hashes
}

func (s hashSet) formatHash(algorithm string) string {
	return hex.EncodeToString(s[algorithm].Sum(nil))
}

// appendHeaders makes done report the computed hashes, which apt then compares without reading the file.
func (s hashSet) appendHeaders(done child.Message) child.Message {
	for _, algorithm := range slices.Sorted(maps.Keys(s)) {
		done = done.WithHeader(algorithm+"-Hash", s.formatHash(algorithm))
	}
	return done
}

// copyAndHash copies input, which has size bytes, to output and to every hash. For an input of
// several chunks each hash has a goroutine, so that the copy takes only as long as the slowest one.
func (s hashSet) copyAndHash(output io.Writer, input io.Reader, size int64) error {
	if size <= chunkBufferCount*maxChunkSize {
		writers := []io.Writer{output}
		for _, hasher := range s {
			writers = append(writers, hasher)
		}
		_, err := io.CopyBuffer(io.MultiWriter(writers...), input, make([]byte, min(size+1, maxChunkSize)))
		return err
	}
	var hashing sync.WaitGroup
	defer hashing.Wait()
	var queues []chan []byte
	for _, hasher := range s {
		// One more buffer is being hashed, and one is being filled.
		queue := make(chan []byte, chunkBufferCount-2)
		defer close(queue)
		queues = append(queues, queue)
		hashing.Go(func() {
			for chunk := range queue {
				hasher.Write(chunk)
			}
		})
	}
	buffers := make([][maxChunkSize]byte, chunkBufferCount)
	for chunkIndex := 0; ; chunkIndex++ {
		buffer := buffers[chunkIndex%chunkBufferCount][:]
		byteCount, readErr := input.Read(buffer)
		for _, queue := range queues {
			queue <- buffer[:byteCount]
		}
		if _, err := output.Write(buffer[:byteCount]); err != nil || errors.Is(readErr, io.EOF) {
			return err
		} else if readErr != nil {
			return readErr
		}
	}
}
