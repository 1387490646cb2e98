package debian

import (
	"io"
	"path"
	"strconv"
)

// ReadInstalledSizes calls visit for each paragraph of an uncompressed Packages file that declares an Installed-Size,
// with the base name of the package's file and that size in bytes.
func ReadInstalledSizes(content io.Reader, visit func(fileName string, installedSize int64)) error {
	return scanParagraphs(content, []string{"Filename", "Installed-Size"}, func(values [][]byte) error {
		if kibibytes, err := strconv.ParseUint(string(values[1]), 10, 32); err == nil {
			visit(path.Base(string(values[0])), int64(kibibytes)<<10)
		}
		return nil
	})
}
