package index

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The extension holds the fields of a roster that format version 1 has no place for. It is
// encoded as blocks of a hash's size before the withdrawn hashes. A node that does not know it
// withdraws these blocks, which no content has as its hash, and forwards the roster intact.

// ErrRosterFull reports that withdrawals and their reasons exceed the size limit of a roster.
var ErrRosterFull = errors.New("the roster is full")

// extensionMarker is the first block of an extension.
var extensionMarker = Hash([]byte("pkgswarm roster extension v1\x00\x00\x00\x00"))

const extensionBlockSize = len(Hash{})

func (r Roster) validateExtension() error {
	for mirrorURL, rate := range r.MirrorRates {
		if rate <= 0 || !slices.Contains(r.Mirrors, mirrorURL) {
			return fmt.Errorf("rate %d of %q must be positive and belong to one of the mirrors %q",
				rate, mirrorURL, r.Mirrors)
		}
	}
	for _, reason := range r.WithdrawalReasons {
		if err := validateReason(reason); err != nil {
			return err
		}
	}
	if length := len(r.encodeExtension()) + len(r.Withdrawn); length > maxHashListLength {
		return fmt.Errorf("%w: %d withdrawals and their reasons need %d bytes, the limit is %d",
			ErrRosterFull, len(r.Withdrawn), length*extensionBlockSize, maxHashListLength*extensionBlockSize)
	}
	return nil
}

// validateReason accepts only text that is safe in a terminal and in an HTTP header.
func validateReason(reason string) error {
	isUnprintable := func(character rune) bool { return !unicode.IsGraphic(character) }
	if len(reason) > MaxReasonLength || !utf8.ValidString(reason) || strings.ContainsFunc(reason, isUnprintable) {
		return fmt.Errorf("reason %q must be one line of at most %d bytes of printable UTF-8", reason, MaxReasonLength)
	}
	return nil
}

// encodeExtension returns the blocks of the extension, or nil if r needs none. The ancestry, and then the
// countersignatures, are omitted if the withdrawals leave no space for them.
func (r Roster) encodeExtension() []Hash {
	if len(r.Withdrawn) == 0 {
		r.confirmation = nil
	}
	blocks := r.encodeExtensionFields()
	if len(blocks)+len(r.Withdrawn) > maxHashListLength {
		r.changeTimes.seen = nil
		blocks = r.encodeExtensionFields()
	}
	if len(blocks)+len(r.Withdrawn) > maxHashListLength {
		r.confirmation = nil
		blocks = r.encodeExtensionFields()
	}
	return blocks
}

func (r Roster) encodeExtensionFields() []Hash {
	// Each group of optional fields is written if it or a later one has a value.
	hasSpeedFloor := r.StrictSpeedFloor || r.LastExpiredGeneration != 0
	hasRecoveryFields := r.MinCountersignedSerial != 0 || len(r.changeTimes.seen) > 0 || r.confirmation != nil ||
		hasSpeedFloor
	hasReplicas := len(r.Replicas) > 0 || hasRecoveryFields
	hasRemovalOffset := r.changeTimes.removalOffset != 0 || hasReplicas
	hasOriginFields := r.Rotation != (Rotation{}) || r.EncryptedArchivePath != "" || hasRemovalOffset
	if len(r.MirrorRates)+len(r.WithdrawalReasons)+len(r.changeTimes.byKey) == 0 && r.changeTimes.horizon == 0 &&
		!hasOriginFields {
		return nil
	}
	var content encoder
	content.writeCount(len(r.MirrorRates))
	for _, mirrorURL := range slices.Sorted(maps.Keys(r.MirrorRates)) {
		content.writeSettingKey(deriveMirrorKey(mirrorURL))
		content.writeUint(uint64(r.MirrorRates[mirrorURL]))
	}
	keysByReason := map[string][]settingKey{}
	for _, contentHash := range r.Withdrawn {
		if reason := r.WithdrawalReasons[contentHash]; reason != "" {
			keysByReason[reason] = append(keysByReason[reason], deriveWithdrawalKey(contentHash))
		}
	}
	content.writeCount(len(keysByReason))
	for _, reason := range slices.Sorted(maps.Keys(keysByReason)) {
		content.writeString(reason)
		content.writeCount(len(keysByReason[reason]))
		for _, key := range keysByReason[reason] {
			content.writeSettingKey(key)
		}
	}
	content.writeChangeTimes(r.changeTimes)
	if hasOriginFields {
		content.writeBool(r.Rotation.StartsEpoch)
		content.writeBool(r.Rotation.TrustsPreviousKey)
		content.writeString(r.EncryptedArchivePath)
	}
	if hasRemovalOffset {
		content.writeUint(r.changeTimes.removalOffset)
	}
	if hasReplicas {
		content.writeReplicas(r.Replicas)
	}
	if hasRecoveryFields {
		content.writeUint(r.MinCountersignedSerial)
		content.writeTimeRanges(r.changeTimes.seen)
		content.writeConfirmation(r.confirmation, r.Withdrawn)
	}
	if hasSpeedFloor {
		content.writeBool(r.StrictSpeedFloor)
	}
	if r.LastExpiredGeneration != 0 {
		content.writeUint(r.LastExpiredGeneration)
	}

	var framed encoder
	framed.writeBytes(content.data)
	blocks := []Hash{extensionMarker}
	for chunk := range slices.Chunk(framed.data, extensionBlockSize) {
		var block Hash
		copy(block[:], chunk)
		blocks = append(blocks, block)
	}
	return blocks
}

// extractExtension removes the extension, if any, from r.Withdrawn and sets its fields.
func (r *Roster) extractExtension() error {
	if len(r.Withdrawn) == 0 || r.Withdrawn[0] != extensionMarker {
		return nil
	}
	var framed decoder
	for _, block := range r.Withdrawn[1:] {
		framed.data = append(framed.data, block[:]...)
	}
	content := decoder{data: framed.readBytes("roster extension size", MaxStateSize)}
	withdrawnCount := len(framed.data) / extensionBlockSize
	r.Withdrawn = append([]Hash(nil), r.Withdrawn[len(r.Withdrawn)-withdrawnCount:]...)

	rates := map[settingKey]int64{}
	for range content.readCount("mirror rate count", MaxMirrorCount) {
		key := content.readSettingKey()
		rates[key] = int64(content.readCounter("mirror rate"))
	}
	reasons := map[settingKey]string{}
	for range content.readCount("reason count", maxHashListLength) {
		reason := content.readString("reason length", MaxReasonLength)
		if err := validateReason(reason); err != nil {
			content.setError("%v", err)
		}
		for range content.readCount("reason's withdrawal count", maxHashListLength) {
			reasons[content.readSettingKey()] = reason
		}
	}
	r.changeTimes = content.readChangeTimes()
	if len(content.data) > 0 {
		r.Rotation.StartsEpoch = content.readBool("new epoch flag")
		r.Rotation.TrustsPreviousKey = content.readBool("trusted key flag")
		r.EncryptedArchivePath = content.readString("archive path length", MaxAddressLength)
	}
	if len(content.data) > 0 {
		r.changeTimes.removalOffset = min(content.readCounter("removal offset"), r.changeTimes.horizon)
	}
	if len(content.data) > 0 {
		r.Replicas = content.readReplicas()
	}
	if len(content.data) > 0 {
		r.MinCountersignedSerial = content.readCounter("minimum countersigned serial")
		r.changeTimes.seen = content.readTimeRanges()
		r.confirmation = content.readConfirmation(r.Withdrawn)
	}
	if len(content.data) > 0 {
		r.StrictSpeedFloor = content.readBool("strict speed floor flag")
	}
	// Any bytes after this group are fields of a later release.
	if len(content.data) > 0 {
		r.LastExpiredGeneration = content.readCounter("last expired generation")
	}

	// An origin that does not know the extension leaves the keys of what it removes. They are dropped here.
	for _, mirrorURL := range r.Mirrors {
		setNonzero(&r.MirrorRates, mirrorURL, rates[deriveMirrorKey(mirrorURL)])
	}
	for _, contentHash := range r.Withdrawn {
		setNonzero(&r.WithdrawalReasons, contentHash, reasons[deriveWithdrawalKey(contentHash)])
	}
	return errors.Join(framed.err, content.err)
}
