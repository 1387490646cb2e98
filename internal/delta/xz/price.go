package xz

import "math/bits"

// PricePerBit is the unit of prices, which estimate a token's compressed size as xz's encoder does.
const PricePerBit = 16

// bitPrices maps the upper 7 bits of a probability to its negative logarithm.
var bitPrices = func() (prices [128]uint8) {
	for index := range prices {
		// Squaring four times multiplies the logarithm by PricePerBit.
		mantissa, exponent := uint32(index*16+8), 0
		for range 4 {
			mantissa *= mantissa
			shift := max(bits.Len32(mantissa)-16, 0)
			mantissa >>= shift
			exponent = exponent*2 + shift
		}
		prices[index] = uint8(probabilityBits*PricePerBit - 15 - exponent)
	}
	return prices
}()

func (p probability) price(bit uint32) int {
	return int(bitPrices[(p.value()^-bit)>>4&127])
}

func priceTree(tree []probability, symbol uint32) int {
	price := 0
	for symbol += uint32(len(tree)); symbol > 1; symbol >>= 1 {
		price += tree[symbol>>1].price(symbol & 1)
	}
	return price
}

// PriceLiteral returns the price of a literal at position after history, under the current probabilities.
func (e *Encoder) PriceLiteral(position int, history *History) int {
	price := e.isMatch[history.State&15][position&e.positionMask&15].price(0)
	tree, matchByte, matchMask := e.selectLiteralTree(e.plain, position, history)
	for symbol := uint32(e.plain[position]) | 0x100; symbol < 0x10000; {
		matchByte <<= 1
		price += tree[(matchMask+matchByte&matchMask+symbol>>8)&0x3ff].price(symbol >> 7 & 1)
		symbol <<= 1
		matchMask &^= matchByte ^ symbol
	}
	return price
}

// priceInterval is the number of matches after which the encoder recomputes its priceTables.
const priceInterval = 256

// priceTables caches the prices of the frequent symbols.
type priceTables struct {
	// lengths is indexed by 1 for a repeat or 0, the position state and the length.
	lengths [2][16][16]uint16
	slots   [4][64]uint16
	// align is indexed by the reversed bits.
	align [1 << alignBits]uint16
}

func fillTreePrices(prices []uint16, tree []probability, basePrice int) {
	var nodePrices [128]uint16
	nodePrices[1] = uint16(basePrice)
	for node := 1; node < len(tree); node++ {
		nodePrices[2*node] = nodePrices[node] + uint16(tree[node].price(0))
		nodePrices[2*node+1] = nodePrices[node] + uint16(tree[node].price(1))
	}
	copy(prices, nodePrices[len(tree):])
}

func (e *Encoder) updatePrices() {
	for index, lengths := range []*lengthModel{&e.matchLength, &e.repeatLength} {
		for positionState := range e.positionMask + 1 {
			prices := &e.prices.lengths[index][positionState]
			fillTreePrices(prices[:8], lengths.low[positionState][:], lengths.isMiddle.price(0))
			middlePrice := lengths.isMiddle.price(1) + lengths.isHigh.price(0)
			fillTreePrices(prices[8:], lengths.middle[positionState][:], middlePrice)
		}
	}
	for index := range e.slots {
		fillTreePrices(e.prices.slots[index][:], e.slots[index][:], 0)
	}
	fillTreePrices(e.prices.align[:], e.align[:], 0)
}

// PriceMatch returns the price of token, which is not a literal, at position and in state.
func (e *Encoder) PriceMatch(token Token, position int, state uint32) int {
	state &= 15
	positionState := position & e.positionMask & 15
	price := e.isMatch[state][positionState].price(1)
	switch token.Kind {
	case KindMatch:
		slot, footer, footerBits := splitDistance(token.Distance)
		price += e.isRep[state].price(0) + int(e.prices.slots[min(token.Length-MinMatchLength, 3)][slot&63])
		price += footerBits * PricePerBit
		if slot >= firstDirectSlot {
			price += int(e.prices.align[bits.Reverse8(uint8(footer))>>(8-alignBits)]) - alignBits*PricePerBit
		}
	case KindShortRepeat:
		return price + e.isRep[state].price(1) + e.isRepG0[state].price(0) + e.isRep0Long[state][positionState].price(0)
	case KindRepeat:
		price += e.isRep[state].price(1) + e.isRepG0[state].price(0) + e.isRep0Long[state][positionState].price(1)
	case KindRepeat + 1:
		price += e.isRep[state].price(1) + e.isRepG0[state].price(1) + e.isRepG1[state].price(0)
	default:
		price += e.isRep[state].price(1) + e.isRepG0[state].price(1) + e.isRepG1[state].price(1)
		price += e.isRepG2[state].price(uint32(token.Kind-KindRepeat) & 1)
	}
	value := uint32(token.Length - MinMatchLength)
	if value < 16 {
		return price + int(e.prices.lengths[min(token.Kind-KindMatch, 1)][positionState][value])
	}
	lengths := &e.repeatLength
	if token.Kind == KindMatch {
		lengths = &e.matchLength
	}
	return price + lengths.isMiddle.price(1) + lengths.isHigh.price(1) + priceTree(lengths.high[:], value-16)
}
