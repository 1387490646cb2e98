package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"pkgswarm/internal/format/index"
)

const (
	// Path is where a replica's HTTP server upgrades a connection to protocolName.
	Path = index.MetadataDirectory + "/replication"
	// protocolName is HTTP/1.1 within mutual TLS.
	protocolName = "pkgswarm-replication/1"
)

// The requests of the protocol. Each is a POST to this path.
const (
	statusPath      = "/status"
	statePath       = "/state"
	pinPath         = "/pin"
	replacePinsPath = "/replace-pins"
	unpinPath       = "/unpin"
	filterPath      = "/filter"
	filesPath       = "/files"
	fetchPath       = "/fetch"
	contentsPath    = "/contents"
	verifyPath      = "/verify"
	readRecordPath  = "/read-record"
	writeRecordPath = "/write-record"
)

// Query parameters.
const (
	// instanceParameter, if present, makes a request fail unless it equals [receiverStatus.Instance].
	instanceParameter   = "instance"
	generationParameter = "generation"
	retentionParameter  = "retained-generations"
	nameParameter       = "name"
	// sourceParameter is the public key of the replica from which a request for fetchPath takes the contents.
	sourceParameter = "source"
	// sweepParameter, if present, makes a request for pinPath check the file of every pin.
	sweepParameter = "sweep"
	// serialParameter is the last [missingList.Serial] that the origin has received.
	serialParameter = "serial"
)

// Size limits of messages.
const (
	// maxListSize holds 13 million blobs.
	maxListSize      = 1 << 30
	maxRecordSize    = 1 << 30
	maxBatchListSize = int64(maxBatchFileCount * encodedBlobSize)
	maxErrorSize     = 1 << 10
)

// RecordName names a file of the origin that is not content, and of which each replica has a copy.
type RecordName string

// The values of RecordName.
const (
	PublishLog       RecordName = "publish-log"
	PublishedEntries RecordName = "published-entries"
	// Account is the report's history. It changes without a publish.
	Account RecordName = "account"
)

var recordNames = []RecordName{PublishLog, PublishedEntries, Account}

// receiverStatus is the JSON response of statusPath.
type receiverStatus struct {
	// Instance is random for each process, and after the restore of a memory snapshot.
	// A new one may have an old or empty disk.
	Instance     string             `json:"instance"`
	StateVersion index.StateVersion `json:"state_version"`
	// LossCount is the number of times that the instance has lost pinned content.
	LossCount     uint64 `json:"loss_count"`
	ReceivedBytes int64  `json:"received_bytes"`
	// IsWriting is set while a request waits for the disk, and that completes operations.
	IsWriting bool `json:"writing"`
}

// missingList is the JSON response of pinPath, replacePinsPath and filterPath.
type missingList struct {
	// LossCount is that of the status before Hashes was computed.
	LossCount uint64       `json:"loss_count"`
	Hashes    []index.Hash `json:"hashes"`
	// Serial is the number of requests for pins that the instance has completed.
	Serial uint64 `json:"serial,omitempty"`
}

// encodedBlobSize is the size of a blob's key, size, hash and piece root.
const encodedBlobSize = 8 + 8 + 2*len(index.Hash{})

func appendBlob(output []byte, blob index.Blob) []byte {
	output = binary.BigEndian.AppendUint64(output, uint64(blob.Key))
	output = binary.BigEndian.AppendUint64(output, uint64(blob.Size))
	return append(append(output, blob.SHA256[:]...), blob.PieceRoot[:]...)
}

func encodeBlobs(blobs []index.Blob) []byte {
	output := make([]byte, 0, len(blobs)*encodedBlobSize)
	for _, blob := range blobs {
		output = appendBlob(output, blob)
	}
	return output
}

// readBlob returns io.EOF only if input ends before the first byte.
func readBlob(input io.Reader) (index.Blob, error) {
	var encoded [encodedBlobSize]byte
	if _, err := io.ReadFull(input, encoded[:]); err != nil {
		return index.Blob{}, err
	}
	size := binary.BigEndian.Uint64(encoded[8:])
	if size > index.MaxBlobSize {
		return index.Blob{}, fmt.Errorf("blob size %d exceeds the limit %d", size, uint64(index.MaxBlobSize))
	}
	return index.Blob{
		Key: index.BlobKey(binary.BigEndian.Uint64(encoded[:])), Size: int64(size),
		SHA256: index.Hash(encoded[16:]), PieceRoot: index.Hash(encoded[16+len(index.Hash{}):]),
	}, nil
}

func readBlobs(input io.Reader) (blobs []index.Blob, _ error) {
	for {
		blob, err := readBlob(input)
		if errors.Is(err, io.EOF) {
			return blobs, nil
		} else if err != nil {
			return nil, fmt.Errorf("read blob %d of the list: %w", len(blobs), err)
		}
		blobs = append(blobs, blob)
	}
}

func listHashes(blobs []index.Blob) []index.Hash {
	hashes := make([]index.Hash, len(blobs))
	for blobIndex, blob := range blobs {
		hashes[blobIndex] = blob.SHA256
	}
	return hashes
}
