package multihost

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/checker"
)

const (
	resultSuffix = ".jsonl.zst"
	// maxResultSize limits the decompressed size of a result file.
	maxResultSize = 256 << 20
)

// record is one line of a journal. Only one field after Generation is set.
type record struct {
	// Time counts from the start time.
	Time time.Duration
	// Generation is the archive generation that Upgrade or RetriedError refers to.
	Generation int `json:",omitempty"`

	// Event leaves the Content of a response to the merge, and names its ArchiveVersion instead.
	Event   *checker.Event     `json:",omitempty"`
	Listing *compactListing    `json:",omitempty"`
	Sample  *bench.HostSample  `json:",omitempty"`
	Upgrade *bench.HostUpgrade `json:",omitempty"`
	// StartTime is recorded at each start of the driver, and Finished after its audit.
	StartTime time.Time `json:",omitzero"`
	Finished  bool      `json:",omitempty"`
	// WrittenGeneration is the generation that the origin's archive has from now on.
	WrittenGeneration int `json:",omitempty"`
	// Timeline accompanies the Upgrade of a storm.
	Timeline     *timeline `json:",omitempty"`
	RetriedError string    `json:",omitempty"`
	Error        string    `json:",omitempty"`
}

func (r record) isStart() bool { return !r.StartTime.IsZero() }

// journal is a host's durable, append-only list of records. It is safe for concurrent use.
type journal struct {
	mutex      sync.Mutex
	file       *os.File
	writeError error
}

// openJournal creates or continues the journal at path, and returns its records.
// It discards a final line that a power loss has cut short.
func openJournal(path string) (*journal, []record, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o644)
	if err != nil {
		return nil, nil, err
	}
	content, readError := io.ReadAll(file)
	content = content[:bytes.LastIndexByte(content, '\n')+1]
	records, err := decodeRecords(content)
	if err = errors.Join(readError, err); err == nil {
		err = file.Truncate(int64(len(content)))
	}
	if err != nil {
		file.Close()
		return nil, nil, fmt.Errorf("open %s: %w", path, err)
	}
	return &journal{file: file}, records, nil
}

func decodeRecords(content []byte) (records []record, err error) {
	for line := range bytes.Lines(content) {
		var current record
		if err := json.Unmarshal(line, &current); err != nil {
			return nil, fmt.Errorf("line %d: %w", len(records)+1, err)
		}
		records = append(records, current)
	}
	return records, nil
}

// appendRecord durably adds current. [journal.writeResult] reports a failure.
func (j *journal) appendRecord(current record) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.writeError = cmp.Or(j.writeError, json.NewEncoder(j.file).Encode(current))
}

// writeResult closes the journal and writes a compressed copy to resultPath.
func (j *journal) writeResult(resultPath string) error {
	content, readError := os.ReadFile(j.file.Name())
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression),
		zstd.WithEncoderConcurrency(1))
	if err := errors.Join(j.writeError, j.file.Close(), readError, err); err != nil {
		return err
	}
	return durable.WriteFile(resultPath, encoder.EncodeAll(content, nil), 0o644)
}

func readResult(resultPath string) ([]record, error) {
	compressed, err := os.ReadFile(resultPath)
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxResultSize), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	content, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	return decodeRecords(content)
}
