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
	costPerCompressedByte   = 145 * time.Nanosecond
	costPerUncompressedByte = 21 * time.Nanosecond
	// Every form compresses the kernel modules. The block around them is nearly incompressible, which is faster.
	costPerModuleByte           = 42 * time.Nanosecond
	costPerModuleByteOfVersion1 = 77 * time.Nanosecond
	costPerIncompressibleByte   = 75 * time.Nanosecond
	// typicalCompressionRatio is the uncompressed size of a block over its compressed size.
	typicalCompressionRatio = 5
)

// EstimateCost returns the processor time that the part needs to yield form. It uses only the exported fields of a
// part that no delta has returned, so a caller can estimate the cost of typical sizes.
func (p *Part) EstimateCost(form Form) time.Duration {
	patchByteCost, moduleByteCost := costPerPatchByte, costPerModuleByte
	if p.version == 1 {
		patchByteCost, moduleByteCost = costPerPatchByteOfVersion1, costPerModuleByteOfVersion1
	}
	cost := costPerPart + time.Duration(p.Patch.Size)*patchByteCost + time.Duration(p.PlainSize)*costPerBlockByte
	compressionCost := time.Duration(p.Target.Size)*costPerCompressedByte +
		time.Duration(p.PlainSize)*costPerUncompressedByte
	if moduleSize := p.PlainSize - p.block.Size; p.block.Size > 0 && moduleSize > 0 {
		cost += time.Duration(moduleSize) * moduleByteCost
		compressionCost = time.Duration(p.Target.Size) * costPerIncompressibleByte
	}
	if form == FormPublished {
		cost += compressionCost
	}
	return cost
}
