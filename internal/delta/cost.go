package delta

import "time"

// The processor time of a rebuild from installed files, fitted to the tuning pairs on an AMD EPYC.
const (
	costPerPart = 2 * time.Millisecond
	// Every form pays for the bytes of the patch and of the block.
	costPerPatchByte           = 130 * time.Nanosecond
	costPerPatchByteOfVersion1 = 330 * time.Nanosecond
	costPerBlockByte           = 4 * time.Nanosecond
	// Compression costs time for its output and for its input.
	costPerCompressedByte   = 170 * time.Nanosecond
	costPerUncompressedByte = 25 * time.Nanosecond
	// typicalCompressionRatio is the uncompressed size of a block or a kernel module over its compressed size.
	typicalCompressionRatio = 5
)

// EstimateCost returns the processor time that the part needs to yield form. It uses only the exported fields of a
// part that no delta has returned, so a caller can estimate the cost of typical sizes.
func (p *Part) EstimateCost(form Form) time.Duration {
	patchByteCost := costPerPatchByte
	if p.version == 1 {
		patchByteCost = costPerPatchByteOfVersion1
	}
	cost := costPerPart + time.Duration(p.Patch.Size)*patchByteCost + time.Duration(p.PlainSize)*costPerBlockByte
	if moduleSize := p.PlainSize - p.block.Size; p.block.Size > 0 && moduleSize > 0 {
		return cost + estimateCompressionCost(moduleSize/typicalCompressionRatio, moduleSize)
	}
	if form == FormPublished {
		cost += estimateCompressionCost(p.Target.Size, p.PlainSize)
	}
	return cost
}

func estimateCompressionCost(compressedSize, uncompressedSize int64) time.Duration {
	return time.Duration(compressedSize)*costPerCompressedByte + time.Duration(uncompressedSize)*costPerUncompressedByte
}
