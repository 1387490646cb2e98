package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/origin/aptkeyring"
)

// verifySignatures checks the signature of each of suites against r.Keyring.
func (r *reader) verifySignatures(ctx context.Context, suites []suite) error {
	if len(suites) == 0 {
		return fmt.Errorf("no InRelease or Release file exists to verify with keyring %s", r.Keyring)
	}
	keyring, err := aptkeyring.Parse(r.Keyring, r.KeyringContent)
	if err != nil {
		return err
	}
	earliest, latest, clockNote := r.ReadClockRange()
	for _, s := range suites {
		message, signature, err := r.readSignedMessage(ctx, s.releasePath)
		if err == nil {
			err = cmp.Or(keyring.Verify(message, signature, earliest, aptkeyring.BothApts),
				keyring.Verify(message, signature, latest, aptkeyring.BothApts))
		}
		if err != nil {
			return fmt.Errorf("%s: no valid signature by a key of the keyring %s: %w%s",
				s.releasePath, r.Keyring, err, clockNote)
		}
	}
	return nil
}

func (r *reader) readSignedMessage(ctx context.Context, releasePath string) (message, signature []byte, err error) {
	message, err = r.readReleaseFile(ctx, releasePath)
	if err != nil {
		return nil, nil, err
	}
	if path.Base(releasePath) == "Release" {
		signature, err = r.readReleaseFile(ctx, releasePath+".gpg")
		return message, signature, err
	}
	message, signature, err = debian.SplitClearsigned(message)
	if err == nil && signature == nil {
		err = errors.New("the file is not a clearsigned message")
	}
	return message, signature, err
}

func (r *reader) readReleaseFile(ctx context.Context, filePath string) ([]byte, error) {
	fileIndex, found := r.tree.Find(filePath)
	if !found {
		return nil, fmt.Errorf("%s is missing", filePath)
	}
	var buffer bytes.Buffer
	err := r.tree.ReadFile(ctx, r.tree.Files[fileIndex], func(content io.Reader) error {
		_, err := buffer.ReadFrom(io.LimitReader(content, debian.MaxReleaseSize))
		return err
	})
	return buffer.Bytes(), err
}
