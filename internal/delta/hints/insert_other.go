//go:build !amd64

package hints

func linkBatch(f *finder, start int, links *batchLinks, nextKeys *batchKeys) {
	linkBatchPortably(f, start, links, nextKeys)
}
