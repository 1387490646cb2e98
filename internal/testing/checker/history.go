// Package checker checks a history of what publishers and clients observed against
// the promises P1 to P6 of docs/reference/guarantees.md. It imports no product package, so a
// defect in the product cannot hide the same defect here.
//
// The reference data is a list of archive versions, which publishers submit in
// ascending order. Versions differ from generation numbers, which may have gaps.
// Times are compared only between events of one host, so histories of several hosts
// merge without synchronized clocks. One host must record all events of a node.
package checker

import (
	"fmt"
	"time"
)

// Content identifies the bytes of a file.
type Content struct {
	Size int64 `json:"size"`
	// SHA256 is in lowercase hexadecimal.
	SHA256 string `json:"sha256"`
}

// Archive maps each relative path of one archive version to its content.
type Archive map[string]Content

// ListedFile is an element of "pkgswarm list --json".
type ListedFile struct {
	Path string `json:"path"`
	Content
	FirstPieceNumber uint64 `json:"first_piece_number"`
	PieceCount       uint64 `json:"piece_count"`
	Complete         bool   `json:"complete"`
}

// Kind determines the meaning of an [Event] and which of its fields are set.
type Kind string

const (
	// KindPublish is a publish of ArchiveVersion. Without an Error, it was
	// acknowledged with Generation and NextPieceNumber. With one, its outcome is unknown.
	KindPublish Kind = "publish"
	// KindStatus is a peer's status, which showed Generation.
	KindStatus Kind = "status"
	// KindFinalStatus is the Generation of any role after the last publish, when
	// faults have healed and the node has had time to catch up.
	KindFinalStatus Kind = "final-status"
	// KindList is a peer's listing, which showed Files.
	KindList Kind = "list"
	// KindResponse is a complete HTTP response for Path with Content. A client that has compared
	// every byte with the published file may name its ArchiveVersion instead; see [Recorder.RecordEvent].
	KindResponse Kind = "response"
	// KindWrongBytes is a complete or partial response that a streaming client
	// found to differ from the published file. Error describes it.
	KindWrongBytes Kind = "wrong-bytes"
	// KindGet is a successful "pkgswarm get" of Path, whose only published content is Content.
	KindGet Kind = "get"
	// KindFetch is a request of the peer for Content, as a server received it.
	KindFetch Kind = "fetch"
	// KindOfflineMiss is a running peer's failure to serve Content while it had no network.
	KindOfflineMiss Kind = "offline-miss"
	// KindOfflineRelease is an InRelease that a peer served while it had no network and was not on hold.
	KindOfflineRelease Kind = "offline-release"
	// KindHeadConflict is a node's report of two heads with the number Generation.
	KindHeadConflict Kind = "head-conflict"
	// KindStoredFile is the file "blobs/Path" with Content in the node's store after "pkgswarm verify".
	KindStoredFile Kind = "stored-file"
	// KindUnfinishedUpgrade is an upgrade that failed with Error although a correct server was reachable.
	KindUnfinishedUpgrade Kind = "unfinished-upgrade"
	// KindStoreDamage is damage to the node's stored files. The node may then fetch them again.
	KindStoreDamage Kind = "store-damage"
	// KindExport is a scan of an export directory. ArchiveVersion is that of its InRelease, or zero, and Files holds
	// its files at that version's paths. Generation, unless zero, is what an earlier status reported as exported.
	KindExport Kind = "export"
	// KindLowerSizeLimit is a period with a lowered store size limit, in which the node may evict live files.
	KindLowerSizeLimit Kind = "lower-size-limit"
	// KindDiskReplacement gives the node an old or an empty disk. It may then also show an older generation.
	KindDiskReplacement Kind = "disk-replacement"
)

// Event is one observation of a node. It took effect between Start and End.
type Event struct {
	Kind Kind   `json:"kind"`
	Node string `json:"node"`
	// Host names the monotonic clock of Start and End.
	Host  string        `json:"host,omitempty"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`

	ArchiveVersion  int          `json:"archive_version,omitempty"`
	Generation      uint64       `json:"generation,omitempty"`
	NextPieceNumber uint64       `json:"next_piece_number,omitempty"`
	Path            string       `json:"path,omitempty"`
	Content         Content      `json:"content,omitzero"`
	Files           []ListedFile `json:"files,omitempty"`
	Error           string       `json:"error,omitempty"`
}

func (e *Event) String() string {
	return fmt.Sprintf("%s on %s at %s", e.Kind, e.Node, e.Start.Round(time.Millisecond))
}

// isBefore reports whether e is known to have ended before other started.
func (e *Event) isBefore(other *Event) bool { return e.Host == other.Host && e.End < other.Start }

// History is the input of [Check]. It is serialized with encoding/json.
type History struct {
	// Archives holds each archive version. Versions are positive.
	Archives map[int]Archive `json:"archives"`
	Events   []*Event        `json:"events"`
	// HasDeltas is set if the packages can have deltas, which listings then include.
	HasDeltas bool `json:"has_deltas,omitempty"`
}
