package patch

import (
	"errors"
	"io"
	"sort"
)

// extentBudget bounds the memory of one overlay. Once it has this many extents, only
// a copy of at least 1/extentBudget of the target is stored as a reference.
const extentBudget = 8192

// maxOverlayCount limits the overlays that are in memory at once.
const maxOverlayCount = 10

// ScratchFile is an empty temporary file that disappears when it is closed.
type ScratchFile interface {
	io.ReaderAt
	io.WriteCloser
}

// Chain is the result of a sequence of patches. It writes only the changed ranges
// of each version to a scratch file, and reads the others from the previous version.
type Chain struct {
	content           *io.SectionReader
	createScratchFile func() (ScratchFile, error)
	scratchFiles      []ScratchFile
	scratchSize       int64
}

// NewChain returns a chain whose content is base. The caller closes it.
func NewChain(base *io.SectionReader, createScratchFile func() (ScratchFile, error)) *Chain {
	return &Chain{content: base, createScratchFile: createScratchFile}
}

// Content returns the newest version. It is valid until the next AddPatch or Close.
func (c *Chain) Content() *io.SectionReader { return c.content }

// AddPatch replaces the content with the targetSize bytes that patch describes.
func (c *Chain) AddPatch(patch io.Reader, targetSize int64) error {
	scratchFile, err := c.createScratchFile()
	if err != nil {
		return err
	}
	// A full copy releases the earlier files, so that all together stay under three versions.
	isFullCopy := c.scratchSize >= targetSize || len(c.scratchFiles) >= maxOverlayCount
	output := newOutputBuffer(scratchFile)
	var target overlay
	var writtenSize int64
	isLastWritten := false
	err = visitInstructions(c.content, patch, targetSize, func(current instruction) error {
		targetEnd := current.targetOffset + current.length
		if current.isCopy && !isFullCopy && (len(target) < extentBudget || current.length >= targetSize/extentBudget) {
			target = append(target, extent{targetEnd, c.content, current.baseOffset - current.targetOffset})
			isLastWritten = false
			return nil
		}
		if isLastWritten {
			target[len(target)-1].targetEnd = targetEnd
		} else {
			target = append(target, extent{targetEnd, scratchFile, writtenSize - current.targetOffset})
			isLastWritten = true
		}
		writtenSize += current.length
		_, err := io.CopyN(output, current.content, current.length)
		return err
	})
	if err = errors.Join(err, output.Flush()); err != nil {
		return errors.Join(err, scratchFile.Close())
	}
	if isFullCopy {
		err = c.Close()
	}
	c.content = io.NewSectionReader(target, 0, targetSize)
	c.scratchFiles = append(c.scratchFiles, scratchFile)
	c.scratchSize += writtenSize
	return err
}

// Close closes the scratch files.
func (c *Chain) Close() (err error) {
	for _, scratchFile := range c.scratchFiles {
		err = errors.Join(err, scratchFile.Close())
	}
	c.scratchFiles, c.scratchSize = nil, 0
	return err
}

// extent is the range of a target from the end of the previous extent to targetEnd.
type extent struct {
	targetEnd int64
	source    io.ReaderAt
	// displacement is the offset of a byte in source minus its offset in the target.
	displacement int64
}

// overlay reads within the bounds that its io.SectionReader enforces.
type overlay []extent

func (o overlay) ReadAt(buffer []byte, offset int64) (readCount int, err error) {
	extentIndex := sort.Search(len(o), func(extentIndex int) bool { return o[extentIndex].targetEnd > offset })
	for ; readCount < len(buffer); extentIndex++ {
		current := o[extentIndex]
		length := int(min(int64(len(buffer)-readCount), current.targetEnd-offset))
		byteCount, err := current.source.ReadAt(buffer[readCount:readCount+length], offset+current.displacement)
		if readCount += byteCount; byteCount < length {
			return readCount, err
		}
		offset += int64(length)
	}
	return readCount, nil
}
