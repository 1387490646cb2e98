package debian

import "io"

// ReadVersions calls visit for each paragraph of an uncompressed Packages file. Unlike [ReadPackages], it does not
// validate the fields that describe the file. The arguments of visit are valid only during the call.
func ReadVersions(content io.Reader, visit func(name, version, architecture []byte)) error {
	return scanParagraphs(content, []string{"Package", "Version", "Architecture"}, func(values [][]byte) error {
		visit(values[0], values[1], values[2])
		return nil
	})
}
