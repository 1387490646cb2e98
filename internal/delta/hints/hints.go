// Package hints codes the LZMA tokens of an xz block given its uncompressed content, and compresses the block.
//
// Most of xz's time goes into finding matches and choosing among them. Here a shallow search lists the likely tokens
// at each position, and the hints say which one xz chose, or spell out a token that the search missed. The hints do
// not depend on an older version of the block, unless its tokens are available as a [Reference].
package hints

import (
	"context"
	"errors"
	"fmt"
	"io"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

// ErrInvalid reports hints that describe a token outside its chunk or block.
var ErrInvalid = errors.New("invalid hints")

// MaxBlockSize is the largest uncompressed size of a block. It is the size that xz's preset 7 uses.
const MaxBlockSize = 48 << 20

var (
	chunkField       = entropy.Field{ID: 20, LearningRate: 100}
	shortRepeatField = entropy.Field{ID: 21, LearningRate: 100}
	repeatField      = entropy.Field{ID: 22, LearningRate: 100}
)

// Coder encodes or decodes the hints of a sequence of blocks, which share its adaptive model.
type Coder struct {
	version int
	coder   *entropy.Coder
	encoder xz.Encoder
	// A coder uses either finder or predictor.
	finder    finder
	predictor *predictor

	// runs lists what the patch tells about the remaining tokens.
	runs []patch.Run
	// tokens holds the encoder's remaining tokens.
	tokens []xz.Token

	plain []byte
	// position and history include pending.
	position int
	history  xz.History
	// pending is a match whose last bytes the next match may still take over. Its length is zero if there is none.
	pending      xz.Token
	pendingState uint32
	// overlap is the number of bytes by which the encoder's pending match is longer than the actual token.
	overlap int
	// choices holds the last choices among candidates, three bits each.
	choices    int
	candidates [16]candidate
	weights    choiceWeights
}

// NewCoder returns a coder for blocks of up to maxBlockSize bytes, which encodes if coder does. version is that of
// the delta format. The coder is valid until memory is freed.
func NewCoder(memory *arena.Arena, coder *entropy.Coder, version, maxBlockSize int) *Coder {
	c := &Coder{version: version, coder: coder}
	c.finder.allocate(memory, maxBlockSize)
	return c
}

// NewPredictingCoder is like [NewCoder] for targets that each have a [Reference].
func NewPredictingCoder(memory *arena.Arena, coder *entropy.Coder, maxBlockSize int) *Coder {
	c := &Coder{coder: coder, predictor: &predictor{}}
	c.predictor.chains.allocate(memory, maxBlockSize)
	return c
}

// StartTarget sets the runs of a patch's target, which consists of the following blocks, and for an encoder the
// target's tokens. The coder modifies runs. Only a predicting coder uses reference, which must not be empty.
func (c *Coder) StartTarget(runs []patch.Run, tokens []xz.Token, reference Reference) {
	c.runs, c.tokens, c.plain = runs, tokens, nil
	if c.predictor != nil {
		c.predictor.startTarget(reference)
	}
}

// CodeBlock codes the hints of block, whose content is plain, and writes its compressed chunks to output.
func (c *Coder) CodeBlock(ctx context.Context, output io.Writer, block xz.Block, plain []byte) error {
	if p := c.predictor; p != nil {
		p.blockOffset, p.nextCopyPosition = p.blockOffset+len(c.plain), 0
		p.chains.startBlock(plain, block.DictionarySize)
	} else {
		c.finder.startBlock(plain, block.DictionarySize)
	}
	c.plain, c.position, c.history = plain, 0, xz.NewHistory()
	c.encoder.StartBlock(plain)
	for _, chunk := range block.Chunks {
		if err := ctx.Err(); err != nil {
			return err
		}
		c.encoder.StartChunk(chunk)
		if err := c.codeChunk(chunk); err != nil {
			return err
		}
		if err := c.encoder.FinishChunk(output); err != nil {
			return err
		}
	}
	return nil
}

// takeRun consumes the next run, or its first maxLength bytes.
func (c *Coder) takeRun(maxLength int) (length int, distance uint32) {
	if len(c.runs) == 0 {
		return maxLength, patch.DistanceUnknown
	}
	run := &c.runs[0]
	length = min(int(run.Length), maxLength)
	run.Length -= uint32(length)
	if run.Length == 0 {
		c.runs = c.runs[1:]
	}
	return length, run.Distance
}

// takeToken consumes the encoder's next token. It returns the zero token to the decoder.
func (c *Coder) takeToken() (token xz.Token) {
	if len(c.tokens) > 0 {
		token, c.tokens = c.tokens[0], c.tokens[1:]
	}
	return token
}

func (c *Coder) codeChunk(chunk xz.Chunk) error {
	if chunk.ResetsState() {
		c.history = xz.NewHistory()
	}
	isSparse := !chunk.IsStored() && c.predictor == nil && c.codeIsSparse(chunk)
	for end := c.position + chunk.PlainSize; c.position < end; {
		var err error
		switch length, distance := c.takeRun(end - c.position); {
		case chunk.IsStored():
			c.tokens = c.tokens[min(length, len(c.tokens)):]
			c.position += length
		case distance == patch.DistanceLiterals:
			c.codeLiterals(length)
		case distance == patch.DistanceUnknown && c.predictor != nil:
			err = c.codePredictedTokens(c.position + length)
		case distance == patch.DistanceUnknown:
			err = c.codeUnknownTokens(c.position+length, isSparse)
		case length < xz.MinMatchLength || distance > uint32(c.position):
			err = fmt.Errorf("%w: match of length %d and distance %d at %d", ErrInvalid, length, distance, c.position)
		default:
			kind := c.codeKind(c.takeToken().Kind, distance)
			c.appendMatch(xz.Token{Kind: kind, Length: uint16(length), Distance: distance})
			c.flushPending()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// codeIsSparse codes whether nearly all tokens of chunk are literals, as in data that is already compressed.
func (c *Coder) codeIsSparse(chunk xz.Chunk) bool {
	tokenCount, matchCount := 0, 0
	for size := 0; size < chunk.PlainSize && tokenCount < len(c.tokens); tokenCount++ {
		size += int(c.tokens[tokenCount].Length)
		matchCount += entropy.ToBit(c.tokens[tokenCount].Length > 1)
	}
	c.coder.SelectContexts(chunkField, 0, 0, 0, 0, 0, 0)
	return c.coder.CodeFlag(0, matchCount < tokenCount/64)
}

// codeUnknownTokens codes the tokens up to end. In a sparse chunk, it skips the search for runs of literals.
func (c *Coder) codeUnknownTokens(end int, isSparse bool) error {
	for countBits := 0; c.position < end; {
		if isSparse {
			count := 0
			for count < min(len(c.tokens), end-c.position) && c.tokens[count].Length == 1 {
				count++
			}
			c.finder.insertAhead(c.position)
			c.coder.SelectContexts(chunkField, 0, countBits&31, countBits&1023, c.finder.classify(c.position),
				int(c.plain[c.position]), c.finder.classify(c.position+1))
			count = min(c.coder.CodeNumber(count), end-c.position)
			countBits = countBits<<5 | entropy.CountBits(count)
			c.codeLiterals(count)
			if c.position == end {
				break
			}
		}
		if err := c.codeChoice(end); err != nil {
			return err
		}
	}
	c.flushPending()
	return nil
}

// codeLiterals codes count tokens of one byte. Each is a literal, or a short repeat if its byte allows that.
func (c *Coder) codeLiterals(count int) {
	for range count {
		c.flushPending()
		actual := c.takeToken()
		token := xz.Token{Length: 1}
		distance := c.history.Distances[0]
		if value := c.plain[c.position]; c.position > 0 && value == c.plain[c.position-int(distance)] {
			shortRepeat := xz.Token{Kind: xz.KindShortRepeat, Length: 1, Distance: distance}
			state := int(c.history.State)
			saving := c.encoder.PriceLiteral(c.position, &c.history)
			saving -= c.encoder.PriceMatch(shortRepeat, c.position, c.history.State)
			resumed := c.measureResumedRepeat(c.position+1, distance)
			c.coder.SelectContexts(shortRepeatField, toIndex(saving>>2, 24), toIndex(saving>>3, 12)<<4|state,
				resumed<<4|state,
				c.choices&0o777, int(value), toIndex(saving>>4, 6)<<4|resumed)
			if c.coder.CodeFlag(0, actual.Kind == xz.KindShortRepeat) {
				token = shortRepeat
			}
		}
		c.encoder.Encode(token)
		c.history.Update(token.Kind, distance)
		c.position++
	}
}

// codeKind codes the kind of a match whose distance is known.
func (c *Coder) codeKind(kind xz.Kind, distance uint32) xz.Kind {
	for index, recent := range c.history.Distances {
		if recent != distance {
			continue
		}
		c.coder.SelectContexts(repeatField, 0, 0, index, int(c.history.State), entropy.CountBits(int(distance)), 0)
		if repeat := xz.KindRepeat + xz.Kind(index); c.coder.CodeFlag(0, kind == repeat) {
			return repeat
		}
	}
	return xz.KindMatch
}

// appendMatch makes token the pending match.
func (c *Coder) appendMatch(token xz.Token) {
	c.flushPending()
	c.pending, c.pendingState = token, c.history.State
	c.history.Update(token.Kind, token.Distance)
	c.position += int(token.Length)
}

func (c *Coder) flushPending() {
	if c.pending.Length > 0 {
		c.encoder.Encode(c.pending)
		c.pending.Length = 0
	}
}
