package archive

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path"
	"path/filepath"
)

// verifySignature checks a suite's signature against r.Keyring with gpgv, the program that apt uses.
func (r *reader) verifySignature(ctx context.Context, s suite) error {
	releasePath := filepath.Join(r.tree.Root, s.releasePath)
	arguments := []string{"--status-fd", "1", "--keyring", r.Keyring}
	if path.Base(s.releasePath) == "Release" {
		arguments = append(arguments, releasePath+".gpg")
	}
	command := exec.CommandContext(ctx, "gpgv", append(arguments, releasePath)...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	// Like apt, accept one good signature beside those of unknown keys, for which gpgv exits with an error.
	status, err := command.Output()
	if bytes.Contains(status, []byte("\n[GNUPG:] GOODSIG ")) && !bytes.Contains(status, []byte("\n[GNUPG:] BADSIG ")) {
		return nil
	}
	return fmt.Errorf("%s: no valid signature by a key of the binary keyring %s: %s", s.releasePath, r.Keyring,
		bytes.TrimSpace(fmt.Appendf(diagnostics.Bytes(), "gpgv result: %v", err)))
}
