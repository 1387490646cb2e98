package boltfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"math"
	"os"
	"slices"

	"github.com/bits-and-blooms/bitset"
	"go.etcd.io/bbolt"
)

// Version 2 of bbolt's file format, in the machine's byte order.
const (
	// A page header has the page ID (8 bytes), the type (2), the element count (2) and the overflow page count (4).
	pageTypeOffset, elementCountOffset, overflowCountOffset, pageHeaderSize = 8, 10, 12, 16
	branchType, leafType, metaType, freelistType                            = 0x01, 0x02, 0x04, 0x10

	// Offsets within a meta page.
	pageSizeOffset, rootOffset, freelistOffset             = 24, 32, 48
	pageCountOffset, transactionOffset, metaChecksumOffset = 56, 64, 72
	metaPageCount, metaSize                                = 2, 80

	// A branch element has the key's relative offset (4), the key's size (4) and the child's page ID (8).
	// A leaf element has flags (4), the key's relative offset (4), the key's size (4) and the value's size (4).
	elementSize, pageIDSize = 16, 8
	// The value of a bucket has its root's page ID (8), a sequence (8) and, if the ID is zero, the root page.
	bucketHeaderSize = 16
)

func readUint16(data []byte, offset uint64) uint64 {
	return uint64(binary.NativeEndian.Uint16(data[offset:]))
}
func readUint32(data []byte, offset uint64) uint64 {
	return uint64(binary.NativeEndian.Uint32(data[offset:]))
}
func readUint64(data []byte, offset uint64) uint64 { return binary.NativeEndian.Uint64(data[offset:]) }

// fileChecker reads a file without mapping it. Its methods panic on damage, also by an index out of range.
type fileChecker struct {
	file                *os.File
	pageSize, pageCount uint64
	claimedPages        bitset.BitSet
	// buffers holds one page for each depth of the tree.
	buffers map[int][]byte
}

// checkFile verifies that every page is either free or reachable exactly once, that
// all elements lie within their pages, in order, and that all checksums are right.
// bbolt's own check is not safe on a damaged file.
func checkFile(file *os.File) (err error) {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
	}()
	c := fileChecker{file: file, buffers: map[int][]byte{}}
	meta := c.readCurrentMeta()
	requireValid(c.pageCount <= uint64(info.Size())/c.pageSize, "file size", uint64(info.Size()))
	c.claimPages(0, metaPageCount)
	for _, pageID := range c.readFreelist(meta) {
		c.claimPages(pageID, 1)
	}
	c.checkNode(c.readPage(readUint64(meta, rootOffset), 0), 0, true, new([]byte))
	requireValid(uint64(c.claimedPages.Count()) == c.pageCount, "count of referenced pages",
		uint64(c.claimedPages.Count()))
	return nil
}

func requireValid(isValid bool, field string, value uint64) {
	if !isValid {
		panic(fmt.Sprintf("invalid %s %d", field, value))
	}
}

func (c *fileChecker) fillBuffer(buffer []byte, pageID uint64) []byte {
	if _, err := c.file.ReadAt(buffer, int64(pageID*c.pageSize)); err != nil {
		panic(fmt.Sprintf("read page %d: %v", pageID, err))
	}
	requireValid(readUint64(buffer, 0) == pageID, "ID in page", pageID)
	return slices.Clip(buffer)
}

// readCurrentMeta returns the newer meta page, and sets pageSize and pageCount.
func (c *fileChecker) readCurrentMeta() []byte {
	// bbolt would ignore a damaged meta page, and so silently undo the last commit.
	meta := c.readMeta(0)
	c.pageSize = readUint32(meta, pageSizeOffset)
	if other := c.readMeta(1); readUint64(other, transactionOffset) > readUint64(meta, transactionOffset) {
		meta = other
	}
	c.pageCount = readUint64(meta, pageCountOffset)
	return meta
}

func (c *fileChecker) readMeta(pageID uint64) []byte {
	meta, hasher := c.fillBuffer(make([]byte, metaSize), pageID), fnv.New64a()
	hasher.Write(meta[pageHeaderSize:metaChecksumOffset])
	requireValid(hasher.Sum64() == readUint64(meta, metaChecksumOffset) && readUint16(meta, pageTypeOffset) == metaType,
		"meta page", pageID)
	return meta
}

func (c *fileChecker) claimPages(firstID, count uint64) {
	for offset := range count {
		pageID := firstID + offset
		requireValid(pageID < c.pageCount && !c.claimedPages.Test(uint(pageID)), "reference to page", pageID)
		c.claimedPages.Set(uint(pageID))
	}
}

// readPage returns a page with its overflow pages. It is valid until the next call with the same depth.
func (c *fileChecker) readPage(pageID uint64, depth int) []byte {
	readPages := func(count uint64) []byte {
		c.buffers[depth] = slices.Grow(c.buffers[depth], int(count*c.pageSize))
		return c.fillBuffer(c.buffers[depth][:count*c.pageSize], pageID)
	}
	page := readPages(1)
	count := 1 + readUint32(page, overflowCountOffset)
	if c.claimPages(pageID, count); count > 1 {
		return readPages(count)
	}
	return page
}

// readFreelist returns the IDs of the free pages, which bbolt stores in ascending order.
func (c *fileChecker) readFreelist(meta []byte) (freeIDs []uint64) {
	page := c.readPage(readUint64(meta, freelistOffset), 0)
	pageType := readUint16(page, pageTypeOffset)
	count := readUint16(page, elementCountOffset)
	pageIDs := page[pageHeaderSize:]
	requireValid(pageType == freelistType, "freelist page type", pageType)
	if count == math.MaxUint16 {
		count, pageIDs = readUint64(pageIDs, 0), pageIDs[pageIDSize:]
	}
	for elementIndex := range count {
		freeIDs = append(freeIDs, readUint64(pageIDs, elementIndex*pageIDSize))
	}
	return freeIDs
}

// checkNode checks a subtree whose keys must exceed previousKey, which it advances, and returns its first key.
// The leaves of the root bucket hold buckets, and all others hold values.
func (c *fileChecker) checkNode(page []byte, depth int, isRootBucket bool, previousKey *[]byte) (firstKey []byte) {
	pageID := readUint64(page, 0)
	pageType := readUint16(page, pageTypeOffset)
	count := readUint16(page, elementCountOffset)
	requireValid(pageType == leafType || pageType == branchType, "page type", pageType)
	// Only an inline bucket, which is then a bare header, and the root of a new file can be empty.
	requireValid(count > 0 || len(page) == pageHeaderSize || depth == 0, "element count in page", pageID)
	dataOffset := pageHeaderSize + count*elementSize
	takeData := func(size uint64) []byte {
		dataOffset += size
		return page[dataOffset-size : dataOffset : dataOffset]
	}
	takeKey := func(offset, size uint64) []byte {
		requireValid(offset == dataOffset, "key offset in page", pageID)
		key := takeData(size)
		if firstKey == nil {
			firstKey = key
		}
		return key
	}
	for elementIndex := range count {
		offset := pageHeaderSize + elementIndex*elementSize
		element := page[offset:]
		if pageType == branchType {
			key := takeKey(offset+readUint32(element, 0), readUint32(element, 4))
			childKey := c.checkNode(c.readPage(readUint64(element, 8), depth+1), depth+1, isRootBucket, previousKey)
			requireValid(bytes.Equal(key, childKey), "branch key in page", pageID)
			continue
		}
		key := takeKey(offset+readUint32(element, 4), readUint32(element, 8))
		requireValid(bytes.Compare(key, *previousKey) > 0, "key order in page", pageID)
		*previousKey = append((*previousKey)[:0], key...)
		value := takeData(readUint32(element, 12))
		requireValid((readUint32(element, 0)&1 != 0) == isRootBucket, "element flags in page", pageID)
		if isRootBucket {
			c.checkBucket(value, depth+1)
		} else {
			StripChecksum(key, value)
		}
	}
	requireValid(pageID != 0 || dataOffset == uint64(len(page)), "inline bucket size", dataOffset)
	return firstKey
}

func (c *fileChecker) checkBucket(value []byte, depth int) {
	root := value[bucketHeaderSize:]
	if rootID := readUint64(value, 0); rootID != 0 {
		root = c.readPage(rootID, depth)
	}
	c.checkNode(root, depth, false, new([]byte))
}

// checkLastPages verifies the overflow counts of the pages that follow the last free page. A commit frees the
// overflow pages of each page that it replaces, one by one, and only a page that is already free ends that loop.
func checkLastPages(tx *bbolt.Tx) error {
	pageCount := int(tx.Size() / int64(tx.DB().Info().PageSize))
	pageID := pageCount
	for ; pageID > metaPageCount; pageID-- {
		page, err := tx.Page(pageID - 1)
		if err != nil {
			return err
		}
		if page.Type == "free" {
			break
		}
	}
	for pageID < pageCount {
		page, err := tx.Page(pageID)
		if err != nil {
			return err
		}
		if page.OverflowCount < 0 || page.OverflowCount >= pageCount-pageID {
			return fmt.Errorf("%w: page %d of %d has %d overflow pages",
				ErrDamaged, pageID, pageCount, page.OverflowCount)
		}
		pageID += 1 + page.OverflowCount
	}
	return nil
}
