package account

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// maxCopySize limits the uncompressed form of a copy. It holds maxReporterCount cursors.
const maxCopySize = 256 << 20

// maxCopyLead is how far the hours of a copy may be ahead of the clock. Later ones would expire the real ones.
const maxCopyLead = 24 * time.Hour

// accountCopy is the form in which the replicas keep the account: JSON, compressed with gzip.
type accountCopy struct {
	Hours   map[hourNumber]*Period `json:"hours"`
	Summary summary                `json:"summary"`
	// Cursors is packed as in cursorsBucket.
	Cursors []byte `json:"cursors"`
}

// EncodeCopy returns the whole account, for [Account.MergeCopy].
func (a *Account) EncodeCopy() ([]byte, error) {
	a.mutex.Lock()
	encoded, err := json.Marshal(accountCopy{Hours: a.hours, Summary: a.summary, Cursors: packCursors(a.cursors)})
	a.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(encoded)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

// MergeCopy adds what a result of [Account.EncodeCopy] has and the account lacks. Of an hour that both have, it keeps
// the version with more bytes, so that no report counts twice, however often copies are merged.
func (a *Account) MergeCopy(now time.Time, compressed []byte) error {
	var copied accountCopy
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	var encoded []byte
	if err == nil {
		encoded, err = io.ReadAll(io.LimitReader(reader, maxCopySize))
	}
	if err == nil {
		err = json.Unmarshal(encoded, &copied)
	}
	if err != nil {
		return fmt.Errorf("decode a copy of the account: %w", err)
	}
	maps.DeleteFunc(copied.Hours, func(_ hourNumber, period *Period) bool { return period == nil })

	a.mutex.Lock()
	defer a.mutex.Unlock()
	total, copiedTotal := subtractHours(a.summary.Total, a.hours), subtractHours(copied.Summary.Total, copied.Hours)
	if copiedTotal.sumBytes() > total.sumBytes() {
		total = copiedTotal
	}
	for number, period := range copied.Hours {
		if number > findHour(now.Add(maxCopyLead)) {
			continue
		}
		if own := a.hours[number]; own == nil || period.sumBytes() > own.sumBytes() {
			a.hours[number], a.unsaved.hours[number] = period, true
		}
	}
	a.expireHours()
	for _, period := range a.hours {
		total.addFigures(period.Figures)
	}
	for _, candidate := range []Figures{a.summary.Total, copied.Summary.Total} {
		if candidate.sumBytes() > total.sumBytes() {
			total = candidate
		}
	}
	a.summary.Total, a.unsaved.hasSummary = total, true
	for generation, spread := range copied.Summary.Spreads {
		if _, isKnown := a.summary.Spreads[generation]; !isKnown {
			a.summary.Spreads[generation] = spread
		}
	}
	for reporterID, copiedCursor := range unpackCursors(copied.Cursors) {
		if copiedCursor.serial > a.cursors[reporterID].serial {
			a.setCursor(reporterID, copiedCursor)
		}
	}
	return nil
}

// expireHours deletes the hours beyond [Retention]. Counting them instead of comparing times keeps them all if the
// clock jumps ahead. The caller holds mutex.
func (a *Account) expireHours() {
	numbers := slices.Sorted(maps.Keys(a.hours))
	for _, number := range numbers[:max(len(numbers)-int(Retention/time.Hour), 0)] {
		delete(a.hours, number)
		a.unsaved.hours[number] = true
	}
}

// subtractHours returns the part of total that belongs to expired hours.
func subtractHours(total Figures, hours map[hourNumber]*Period) (expired Figures) {
	var listed Figures
	for _, period := range hours {
		listed.addFigures(period.Figures)
	}
	expired = Figures{
		PackageBytes:         max(total.PackageBytes-listed.PackageBytes, 0),
		BytesFromPeers:       max(total.BytesFromPeers-listed.BytesFromPeers, 0),
		BytesFromServers:     max(total.BytesFromServers-listed.BytesFromServers, 0),
		BytesSavedWithDeltas: max(total.BytesSavedWithDeltas-listed.BytesSavedWithDeltas, 0),
		ExcludedBytes:        max(total.ExcludedBytes-listed.ExcludedBytes, 0),
	}
	for serverURL, byteCount := range total.ServerBytesByURL {
		if byteCount -= listed.ServerBytesByURL[serverURL]; byteCount > 0 {
			expired.addFigures(Figures{ServerBytesByURL: map[string]int64{serverURL: byteCount}})
		}
	}
	return expired
}

// sumBytes increases with each report that has any byte.
func (f Figures) sumBytes() int64 {
	return f.PackageBytes + f.BytesFromPeers + f.BytesFromServers + f.BytesSavedWithDeltas + f.ExcludedBytes
}
