package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"pkgswarm/internal/testing/testbed"
)

// buildAptArchives returns the directory with the signed output of testdata/build-apt-archives, and key.gpg.
var buildAptArchives = sync.OnceValues(func() (string, error) {
	directory := filepath.Join(filepath.Dir(binaryPath), "apt-archives")
	command := testbed.NewCommand(context.Background(), "bash", "testdata/build-apt-archives", directory)
	if _, err := testbed.NewLoopbackHost().RunCommand(command); err != nil {
		return "", err
	}
	signingTime := time.Date(2024, time.January, 1, 0, 0, 0, 0, time.UTC)
	config := &packet.Config{Algorithm: packet.PubKeyAlgoEdDSA, Time: func() time.Time { return signingTime }}
	key, err := openpgp.NewEntity("Test archive", "", "archive@lanthorn.invalid", config)
	if err != nil {
		return "", err
	}
	releasePaths, err := filepath.Glob(directory + "/*/dists/*/Release")
	if err != nil {
		return "", err
	}
	for _, releasePath := range releasePaths {
		if err := signRelease(releasePath, key, config); err != nil {
			return "", err
		}
	}
	var keyring bytes.Buffer
	if err := key.Serialize(&keyring); err != nil {
		return "", err
	}
	return directory, os.WriteFile(filepath.Join(directory, "key.gpg"), keyring.Bytes(), 0o644)
})

// signRelease writes InRelease, or Release.gpg for the suite "detached", with the modification time of Release.
func signRelease(releasePath string, key *openpgp.Entity, config *packet.Config) error {
	info, err := os.Stat(releasePath)
	if err != nil {
		return err
	}
	release, err := os.ReadFile(releasePath)
	if err != nil {
		return err
	}
	var output bytes.Buffer
	outputPath := releasePath + ".gpg"
	if suiteDirectory := filepath.Dir(releasePath); filepath.Base(suiteDirectory) != "detached" {
		outputPath = filepath.Join(suiteDirectory, "InRelease")
		fmt.Fprintf(&output, "-----BEGIN PGP SIGNED MESSAGE-----\nHash: SHA256\n\n%s", release)
		release = bytes.TrimSpace(release)
	}
	if err := openpgp.ArmoredDetachSignText(&output, key, bytes.NewReader(release), config); err != nil {
		return err
	}
	if err := os.WriteFile(outputPath, append(output.Bytes(), '\n'), 0o644); err != nil {
		return err
	}
	return os.Chtimes(outputPath, info.ModTime(), info.ModTime())
}
