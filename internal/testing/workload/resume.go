package workload

import (
	"errors"
	"os"
)

// ResumeWriter returns a writer for a directory to which another writer has written every
// generation up to the given one. It modifies no file there, so modification times are kept.
func ResumeWriter(archive *Archive, directory string, generation int) (_ *Writer, err error) {
	scratchDirectory := directory + ".resume"
	writer := NewWriter(archive, scratchDirectory)
	// Each generation has two by-hash files.
	for replayed := max(1, generation-retainedByHashCount/2+1); err == nil && replayed <= generation; replayed++ {
		err = writer.WriteGeneration(replayed)
	}
	writer.directory = directory
	return writer, errors.Join(err, os.RemoveAll(scratchDirectory))
}
