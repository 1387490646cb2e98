package aptprotocol

import (
	"errors"
	"io"
	"os"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/debian"
)

// maxMirrorListSize limits the decompressed list. apt limits the file to 1 MiB.
const maxMirrorListSize = 16 << 20

// ReadMirrorList returns the entries of apt's mirror list at listPath, which may be compressed.
func ReadMirrorList(listPath string) ([]aptconfig.Mirror, error) {
	file, err := os.Open(listPath)
	if errors.Is(err, os.ErrNotExist) {
		file, err = os.Open(listPath + ".FAILED") // apt renames its copy of a remote list after a failed download.
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder, err := debian.DecompressAsApt(listPath, file)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	content, err := io.ReadAll(io.LimitReader(decoder, maxMirrorListSize))
	if err != nil {
		return nil, err
	}
	return aptconfig.ParseMirrorList(string(content)), nil
}
