package hints

// linkBatch equals linkBatchPortably. It spreads the prefetches over one loop, so that the processor drops none.
//
//go:noescape
func linkBatch(f *finder, start int, links *batchLinks, nextKeys *batchKeys)
