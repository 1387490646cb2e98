# A damaged store database

**Problem.** bbolt has checksums only on its two meta pages, and reads through a memory map. Bit rot or truncation must cost no blob and cause no crash loop.

**First design.** The database is a cache of what hashing `blobs/` yields, apart from numbered keys. Records carry a CRC, and a panic or memory fault in a transaction replaces the file and starts a rebuild. The guess that this sufficed was wrong. With random single-bit flips biased towards page headers, 6 of 10 test processes ran out of memory or timed out within 2,441 flips. A flipped overflow count or key length is not a panic: the next write frees millions of pages or copies a gigabyte.

**Fix.** After each start, one background pass checks those lengths before the first write. Lookups do not wait for it. 4,000 further flips caused no failure. With 600,000 blobs, opening, the pass and closing take 0.43 s.

**Remaining weakness.** A length that is damaged while the process runs can still crash it once. The lengths of the four bucket headers and the links between pages are not checked.
