package durable

import "io"

// BufferOnDisk passes the output of produce to consume through an unlinked file in directory.
func BufferOnDisk(directory string, produce func(io.Writer) error, consume func(*io.SectionReader) error) error {
	buffer, err := CreateUnlinked(directory)
	if err != nil {
		return err
	}
	defer buffer.Close()
	if err := produce(buffer); err != nil {
		return err
	}
	size, err := buffer.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return consume(io.NewSectionReader(buffer, 0, size))
}
