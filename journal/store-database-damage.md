# A damaged store database

**Problem.** bbolt has checksums only on its two meta pages, and reads through a memory map. Bit rot or truncation must cost no blob and cause no crash loop.

**First design.** The database is a cache of what hashing `blobs/` yields, apart from numbered keys. Records carry a CRC, and a panic or memory fault in a transaction replaces the file and starts a rebuild. The guess that this sufficed was wrong. With random single-bit flips biased towards page headers, 6 of 10 test processes ran out of memory or timed out within 2,441 flips. A flipped overflow count or key length is not a panic: the next write frees millions of pages or copies a gigabyte.

**Fix.** After each start, one background pass checks those lengths before the first write. Lookups do not wait for it. 4,000 further flips caused no failure. With 600,000 blobs, opening, the pass and closing take 0.43 s.

**That was still not enough.** The pass went through bbolt, so it trusted the free list, the bucket headers and the links between pages, and the catalog had no pass at all. bbolt's own `Check` runs on another goroutine, where a memory fault cannot be recovered.

**Current design.** `internal/boltfile` serves both databases. Before bbolt sees the file, it reads every reachable page with `pread` and checks bounds, key order, that each page is referenced once, and a CRC on every value. A damaged meta page also counts, because bbolt would silently undo the last commit. A test flips a bit in each of the first 256 bytes of every page. It found one gap in the first version: a lower element count in an inline bucket.

**Remaining weakness.** A length that is damaged while the process runs can crash it once. The next start repairs the file.
