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

// PriceMatch returns the price of token, which is not a literal, at position and in state.
func (e *Encoder) PriceMatch(token Token, position int, state uint32) int {
	state &= 15
	positionState := position & e.positionMask & 15
	price := e.isMatch[state][positionState].price(1)
	lengths := &e.repeatLength
	switch token.Kind {
	case KindMatch:
		lengths = &e.matchLength
		slot, footer, footerBits := splitDistance(token.Distance)
		price += e.isRep[state].price(0) + priceTree(e.slots[min(token.Length-MinMatchLength, 3)][:], slot)
		reversed := uint32(bits.Reverse8(uint8(footer)))
		if slot < firstDirectSlot {
			price += priceTree(e.footers[slot][:1<<footerBits], reversed>>(8-footerBits))
		} else {
			price += (footerBits-alignBits)*PricePerBit + priceTree(e.align[:], reversed>>(8-alignBits))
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
	switch value := uint32(token.Length - MinMatchLength); {
	case value < 8:
		return price + lengths.isMiddle.price(0) + priceTree(lengths.low[positionState][:], value)
	case value < 16:
		price += lengths.isHigh.price(0) + priceTree(lengths.middle[positionState][:], value-8)
	default:
		price += lengths.isHigh.price(1) + priceTree(lengths.high[:], value-16)
	}
	return price + lengths.isMiddle.price(1)
}
