package boltfile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/bbolt"
)

func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

// Put stores value followed by a CRC-32 of key and value.
func Put(bucket *bbolt.Bucket, key, value []byte) error {
	return bucket.Put(key, binary.BigEndian.AppendUint32(slices.Clip(value), computeChecksum(key, value)))
}

// Get returns the value that [Put] stored, or nil if there is none. It panics like [StripChecksum].
func Get(bucket *bbolt.Bucket, key []byte) []byte {
	if stored := bucket.Get(key); stored != nil {
		return StripChecksum(key, stored)
	}
	return nil
}

// StripChecksum returns the value of a cursor's element. If the checksum is wrong
// it panics, as bbolt does on a damaged page; see [DB.RunGuarded].
func StripChecksum(key, stored []byte) []byte {
	length := len(stored) - crc32.Size
	if length < 0 || computeChecksum(key, stored[:length]) != binary.BigEndian.Uint32(stored[length:]) {
		panic(fmt.Sprintf("wrong checksum for key %.32x", key))
	}
	return stored[:length]
}
