package patchv1

import (
	"fmt"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

var (
	tokenKindField   = entropy.Field{ID: 6, LearningRate: 100}
	literalField     = entropy.Field{ID: 7, LearningRate: 180}
	matchLengthField = entropy.Field{ID: 8, LearningRate: 100}
	distanceField    = entropy.Field{ID: 9, LearningRate: 60}
	alignmentField   = entropy.Field{ID: 10, LearningRate: 60}
)

const (
	// kindRaw stands for rawSize incompressible literals. It takes the value of a kind that gaps do not use.
	kindRaw = xz.KindShortRepeat
	rawSize = 128
)

// gapModel is the state that the gaps of one target share.
type gapModel struct {
	history xz.History
	// kinds holds the kinds of the last tokens, three bits each.
	kinds                    int
	lengthBits, distanceBits int
}

func (d *Decoder) decodeGap(position, end int) error {
	model := &d.gaps
	model.kinds = model.kinds<<3 | 7
	for position < end {
		// previous holds the last three bytes, the most recent one lowest.
		previous, matchByte := 0, 0
		for _, value := range d.output[max(position-3, 0):position] {
			previous = previous<<8 | int(value)
		}
		if position > 0 {
			matchByte = int(d.output[position-int(model.history.Distances[0])])
		}
		kind := d.decodeKind(position, end, previous, matchByte)
		length, distance := 1, uint32(patch.DistanceLiterals)
		switch kind {
		case xz.KindLiteral:
			d.decodeLiteral(position, previous, matchByte)
		case kindRaw:
			length = min(rawSize, end-position)
			for offset := position; offset < position+length; offset++ {
				d.output[offset] = byte(d.main.CodeUniform(0, 8))
			}
		default:
			length, distance = d.decodeMatch(kind, position, end, previous)
			maxLength := min(end-position, xz.MaxMatchLength)
			if length < xz.MinMatchLength || length > maxLength || distance-1 >= uint32(position) {
				return fmt.Errorf("%w: match of length %d and distance %d at %d",
					patch.ErrInvalid, length, distance, position)
			}
			for source, target := position-int(distance), position; target < position+length; {
				target += copy(d.output[target:position+length], d.output[source:target])
			}
			model.history.Update(kind, distance)
		}
		model.kinds = model.kinds<<3 | int(kind)
		d.runs = patch.AppendRun(d.runs, length, distance)
		position += length
	}
	return nil
}

func (d *Decoder) decodeKind(position, end, previous, matchByte int) xz.Kind {
	kinds := d.gaps.kinds
	d.main.SelectContexts(tokenKindField, kinds&0o7777, position&7<<6|kinds&0o77, min(end-position, 16)<<3|kinds&7,
		previous&0xff<<3|kinds&7, previous&0xffff, matchByte<<6|kinds&0o77)
	switch {
	case d.main.CodeFlag(0, false):
		return xz.KindLiteral
	case d.main.CodeFlag(1, false):
		return xz.KindMatch
	case end-position >= rawSize && d.main.CodeFlag(2, false):
		return kindRaw
	default:
		return xz.KindRepeat + xz.Kind(d.main.CodeTree(2, 0, 2))
	}
}

// decodeLiteral selects contexts for each half of the byte, so that each context's weights share a cache line.
func (d *Decoder) decodeLiteral(position, previous, matchByte int) {
	prefix := 1
	matchContext := matchByte<<1 | min(d.gaps.kinds&7, 1)
	for range 2 {
		d.main.SelectContexts(literalField, prefix, previous&0xff<<5|prefix, previous&0xffff<<5|prefix,
			previous&0xff00<<5|prefix, matchContext<<5|prefix, (position&3<<6|d.gaps.kinds&0o77)<<5|prefix)
		prefix = prefix<<4 | d.main.CodeTree(0, 0, 4)
	}
	d.output[position] = byte(prefix)
}

func (d *Decoder) decodeMatch(tokenKind xz.Kind, position, end, previous int) (length int, distance uint32) {
	model := &d.gaps
	kind, remaining := int(tokenKind), min(end-position, xz.MaxMatchLength+1)
	d.main.SelectContexts(matchLengthField, model.kinds&0o77<<3|kind, remaining, position&7<<3|kind,
		previous&0xff<<3|kind, model.lengthBits<<3|kind, previous&0xffff)
	length = remaining
	if remaining > xz.MaxMatchLength || !d.main.CodeFlag(0, false) {
		length = xz.MinMatchLength + d.main.CodeSmallNumber(0)
	}
	model.lengthBits = model.lengthBits&15<<4 | entropy.CountBits(length)&15
	if tokenKind != xz.KindMatch {
		return length, model.history.Distances[tokenKind-xz.KindRepeat]
	}
	d.main.SelectContexts(distanceField, 0, min(length, 32), model.distanceBits, min(length, 5)<<8|previous&0xff,
		min(length, 5)<<6|model.kinds&0o77, min(length, 5)<<5|model.distanceBits)
	high := d.main.CodeNumber(0)
	model.distanceBits = entropy.CountBits(high)
	d.main.SelectContexts(alignmentField, min(high, 64), model.distanceBits, position&15, previous&0xff,
		int(model.history.Distances[0]&15), min(length, 32))
	return length, uint32(high<<4 | d.main.CodeTree(0, 0, 4))
}
