package index

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testcheck"

	"golang.org/x/mod/sumdb/note"
)

func TestKeyFileIsPrivateAndChecksummed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	testcheck.RequireNoError(t, os.WriteFile(path, nil, 0o644))
	// About half of all keys have a plus sign, the field separator, in their base64 text.
	for range 20 {
		key := GenerateKey()
		testcheck.RequireNoError(t, SaveKey(path, key))
		if loaded, err := LoadKey(path); !key.Equal(loaded) {
			t.Fatalf("loaded key differs, error %v", err)
		}
	}
	info, err := os.Stat(path)
	testcheck.RequireNoError(t, err)
	if info.Mode() != 0o600 {
		t.Errorf("expected mode 0600, actual %v", info.Mode())
	}
	testcheck.RequireNoError(t, os.Truncate(path, info.Size()-5))
	if _, err := LoadKey(path); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("expected an error that names %s, actual %v", path, err)
	}
}

func TestSignatureEqualsNoteSignature(t *testing.T) {
	key, swarm, payload := GenerateKey(), &Swarm{Name: "test"}, []byte("payload")
	signerKey, _, err := note.GenerateKey(bytes.NewReader(key.Seed()), keyName)
	testcheck.RequireNoError(t, err)
	signer, err := note.NewSigner(signerKey)
	testcheck.RequireNoError(t, err)
	signedNote, err := note.Sign(&note.Note{Text: string(swarm.formatNoteText(headKind, payload))}, signer)
	testcheck.RequireNoError(t, err)
	fields := strings.Fields(string(signedNote))
	expected, err := base64.StdEncoding.DecodeString(fields[len(fields)-1])
	testcheck.RequireNoError(t, err)
	if actual := swarm.signDocument(headKind, key, payload)[len(payload):]; !bytes.HasSuffix(expected, actual) {
		t.Errorf("expected a suffix of %x, actual %x", expected, actual)
	}
}
