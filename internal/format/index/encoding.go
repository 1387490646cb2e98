package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
)

// FormatVersion is the version of every format that this package reads and writes.
const FormatVersion = 1

// ErrMalformed reports input that violates a format or one of its limits.
var ErrMalformed = errors.New("malformed index data")

// encoder appends the primitive values of the binary formats to data.
type encoder struct{ data []byte }

func (e *encoder) writeUint(value uint64) { e.data = binary.AppendUvarint(e.data, value) }

func (e *encoder) writeCount(count int) { e.writeUint(uint64(count)) }

func (e *encoder) writeFixed(value []byte) { e.data = append(e.data, value...) }

func (e *encoder) writeBytes(value []byte) {
	e.writeCount(len(value))
	e.writeFixed(value)
}

func (e *encoder) writeString(value string) { e.writeBytes([]byte(value)) }

func (e *encoder) writeBool(value bool) {
	if value {
		e.writeUint(1)
	} else {
		e.writeUint(0)
	}
}

func (e *encoder) writeTime(value time.Time) { e.writeUint(encodeTime(value)) }

// encodeTime returns Unix seconds, or zero for any time before 1970.
func encodeTime(value time.Time) uint64 { return uint64(max(value.Unix(), 0)) }

// decoder consumes primitive values from data. After the first error, every
// read returns a zero value.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) setError(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	d.data = nil
}

func (d *decoder) readUint(field string, limit uint64) uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 || (length > 1 && d.data[length-1] == 0) {
		d.setError("%s is truncated or not a minimal varint", field)
		return 0
	}
	if value > limit {
		d.setError("%s %d exceeds the limit %d", field, value, limit)
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readCounter(field string) uint64 { return d.readUint(field, math.MaxInt64) }

func (d *decoder) readCount(field string, limit int) int {
	return int(d.readUint(field, uint64(limit)))
}

func (d *decoder) readBool(field string) bool { return d.readUint(field, 1) == 1 }

func (d *decoder) readSlice(field string, length int) []byte {
	if len(d.data) < length {
		d.setError("%s needs %d bytes, %d remain", field, length, len(d.data))
		return nil
	}
	value := d.data[:length:length]
	d.data = d.data[length:]
	return value
}

func (d *decoder) readFixed(field string, destination []byte) {
	copy(destination, d.readSlice(field, len(destination)))
}

func (d *decoder) readBytes(field string, sizeLimit int) []byte {
	return d.readSlice(field, d.readCount(field, sizeLimit))
}

func (d *decoder) readString(field string, sizeLimit int) string {
	return string(d.readBytes(field, sizeLimit))
}

func (d *decoder) readTime(field string) time.Time {
	seconds := d.readCounter(field)
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0).UTC()
}

func (d *decoder) readVersion() {
	if version := d.readCounter("format version"); version != FormatVersion {
		d.setError("format version %d is not supported, expected %d", version, FormatVersion)
	}
}

// checkEnd returns the first error, or an error if input remains.
func (d *decoder) checkEnd() error {
	if len(d.data) > 0 {
		d.setError("%d trailing bytes", len(d.data))
	}
	return d.err
}

// writeContent encodes all of blob except its key. numbers and hashes may be one encoder.
func writeContent(numbers, hashes *encoder, blob Blob) {
	numbers.writeUint(uint64(blob.Size))
	hashes.writeFixed(blob.SHA256[:])
	if blob.NeedsPieceHashes() {
		hashes.writeFixed(blob.PieceRoot[:])
	}
}

// readContent is the inverse of writeContent. The result has an unnumbered key.
func readContent(numbers, hashes *decoder) Blob {
	blob := Blob{Size: int64(numbers.readUint("blob size", MaxBlobSize))}
	hashes.readFixed("blob hash", blob.SHA256[:])
	if blob.NeedsPieceHashes() {
		hashes.readFixed("piece root", blob.PieceRoot[:])
	}
	blob.Key = DeriveUnnumberedKey(blob.SHA256)
	return blob
}
