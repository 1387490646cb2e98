package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"

	"pkgswarm/internal/format/index"
)

const retiredCopyFormatVersion = 1

// retiredCopy holds the retired entries of a catalog, which may retain them for longer than the signed lists do.
// It is encoded as JSON, after the SHA-256 hash of that.
type retiredCopy struct {
	FormatVersion   int    `json:"format_version"`
	Generation      uint64 `json:"generation"`
	NextPieceNumber uint64 `json:"next_piece_number"`
	// Lists maps the name of a section to its entries, in the format of a retired list.
	Lists map[string][]byte `json:"lists"`
}

// EncodeRetiredCopy returns the retired entries, for [Incoming.ApplyRetiredCopy].
func (r Reader) EncodeRetiredCopy() ([]byte, error) {
	copied := retiredCopy{FormatVersion: retiredCopyFormatVersion, Lists: map[string][]byte{}}
	if err := r.View(func(view Reader) error {
		head, _ := view.Head()
		copied.Generation, copied.NextPieceNumber = head.Generation, head.NextPieceNumber
		// A section that the head has dropped still has retired entries.
		for record, err := range view.Records("") {
			if err != nil {
				return err
			}
			if record.Retired {
				copied.Lists[record.Section] = nil
			}
		}
		for name := range copied.Lists {
			var list bytes.Buffer
			if err := index.WriteChanges(&list, view.scanRetired(name)); err != nil {
				return err
			}
			copied.Lists[name] = list.Bytes()
		}
		return nil
	}); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(copied)
	checksum := sha256.Sum256(encoded)
	return append(checksum[:], encoded...), err
}

func decodeRetiredCopy(encoded []byte) (copied retiredCopy, isValid bool) {
	if len(encoded) < sha256.Size || sha256.Sum256(encoded[sha256.Size:]) != [sha256.Size]byte(encoded) {
		return copied, false
	}
	err := json.Unmarshal(encoded[sha256.Size:], &copied)
	return copied, err == nil && copied.FormatVersion == retiredCopyFormatVersion
}

// ApplyRetiredCopy stages the entries of encoded, which has no signature and so must come from this node.
// It ignores a damaged copy, one of a later generation, and one of another epoch, whose entries are revoked.
func (i *Incoming) ApplyRetiredCopy(ctx context.Context, encoded []byte) error {
	staged := i.staged.Load()
	copied, isValid := decodeRetiredCopy(encoded)
	if !isValid || copied.Generation > staged.head.Generation || copied.NextPieceNumber > staged.head.NextPieceNumber ||
		index.ComputeEpoch(copied.Generation) != index.ComputeEpoch(staged.head.Generation) {
		return nil
	}
	return i.amendRevision(ctx, func(stager *stager) error {
		for _, name := range slices.Sorted(maps.Keys(copied.Lists)) {
			if err := stager.addDelta(ctx, index.ReadChanges(bytes.NewReader(copied.Lists[name]), name)); err != nil {
				return err
			}
		}
		return nil
	})
}
