package aptprotocol

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/debian"
)

// maxMirrorListSize limits the decompressed list. apt limits the file to 1 MiB.
const maxMirrorListSize = 16 << 20

// ReadMirrorList returns the entries of apt's mirror list at listPath, which may be compressed.
func ReadMirrorList(listPath string) ([]aptconfig.Mirror, error) {
	openFile := os.OpenFile // The administrator's own list may be a symbolic link.
	if filepath.Base(filepath.Dir(listPath)) == "auxfiles" {
		openFile = foreignfile.OpenFile
	}
	file, err := openFile(listPath, os.O_RDONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		// apt renames its copy of a remote list after a failed download.
		file, err = openFile(listPath+".FAILED", os.O_RDONLY, 0)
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
