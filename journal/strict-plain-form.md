# Which packages have a plain form

The plain form must be what dpkg reads. Go's decoders continue after the first stream, and dpkg's do so only for gzip.

| Option | Result |
|---|---|
| Decode the first stream, and ignore the rest as dpkg does | The rule differs for each format, and dpkg even accepts a truncated zstd frame. Rejected. |
| Run `dpkg-deb` in `list-plain-hashes` | Exact, but the result would depend on the host's dpkg, and the origin and the peers still need a decoder. Rejected. |
| One stream, no other bytes, strict ar headers | Chosen |

The differential test then found two more differences within 250 mutations of each format:

- The xz library ignores the first byte of each range coder, which liblzma requires to be 0. `delta/xz` reads the chunk headers and now checks it.
  It knows only LZMA2, so a member with another filter has no plain form. dpkg-deb writes none.
- Go's bzip2 decoder accepts Huffman tables that libbz2 refuses. A fix needs another decoder, so bzip2 has no plain form. dpkg-deb has not written it since 2016.

After that, 40,000 mutations of each of 7 compressor settings and 30,000 of the ar archive showed no difference from dpkg 1.21.23.

## Lists that 0.3.0 wrote

A machine cannot check such a list, because it lacks the published file. A new first line would have ended plain packages
for every machine with 0.3.0 until its upgrade. A second line, `# revision 2`, sorts before the entries, so 0.3.0 reads the
corrected list, and the new method requires the line.

## Other sources of a version

`apt-cache madison` knows them exactly, but needs a process for each package, and the running apt's options.
The method reads the `Packages` lists instead: only those that do not vouch for the form, and each once.

| Until dpkg starts, 4 alternating runs on a loaded host | 0.3.0 | Now |
|---|---|---|
| 10 packages, beside a list of 63,000 | 0.36 to 0.95 s | 0.61 to 2.3 s |
| 100 packages, beside a list of 630,000 (510 MB) | 0.95 to 1.7 s | 2.5 to 3.0 s |

That is about 0.14 s for a list of Debian's size. `list-plain-hashes` took 1.1 to 2.2 s for 100 packages, and 1.6 to 2.2 s before.
