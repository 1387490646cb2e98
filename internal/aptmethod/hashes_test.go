package aptmethod

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"pkgswarm/internal/aptmethod/child"
)

func TestReportedHashesAreThoseOfTheCopiedBytes(t *testing.T) {
	acquire := child.NewMessage(child.StatusDone, "uri").WithHeader("Expected-MD5Sum", "another hash")
	for _, size := range []int{0, 1, chunkBufferCount * maxChunkSize, 5*chunkBufferCount*maxChunkSize + 1} {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		var output bytes.Buffer
		hashes := newHashSet(acquire)
		err := hashes.copyAndHash(&output, iotest.HalfReader(bytes.NewReader(content)), int64(size))
		if err != nil || !bytes.Equal(output.Bytes(), content) {
			t.Fatalf("size %d: expected an equal copy, actual %d bytes and error %v", size, output.Len(), err)
		}
		done := hashes.appendHeaders(child.NewMessage(child.StatusDone, "uri"))
		for header, expected := range map[string]string{
			"MD5Sum-Hash": fmt.Sprintf("%x", md5.Sum(content)),
			"SHA256-Hash": fmt.Sprintf("%x", sha256.Sum256(content)),
			"SHA512-Hash": "",
		} {
			if actual := done.LookupValue(header); actual != expected {
				t.Errorf("size %d: %s: expected %q, actual %q", size, header, expected, actual)
			}
		}
		truncated := io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrUnexpectedEOF))
		if err := hashes.copyAndHash(io.Discard, truncated, int64(size+1)); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("size %d: truncated input: expected %v, actual %v", size, io.ErrUnexpectedEOF, err)
		}
	}
}
