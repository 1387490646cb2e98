# Routing apt through the peer

## Problem

b9e6a2a replaced each source's URI with a mirror list. That changed pins by origin, needed a global
`CompressionTypes` setting that broke other repositories, let a withdrawn package come from the mirror,
and made apt retry a stopped peer for 7 to 14 s. The differential test (`TestAptBehavesAsWithoutPkgswarm`)
compares each candidate with stock apt 2.6 and apt 3; `-apt-binary` selects the candidate.

## Options

| | Rewritten URIs (b9e6a2a) | Auto-detected proxy (0af5065) | **Wrapper method** |
|---|---|---|---|
| Scenarios passed, of 34 at the time | 0 | 29 | 34 |
| Bytes of an update after 0.5% of 60,000 packages changed | 36.6 kB | 10.6 MB | 36.6 kB |
| Median time added to an update; peer running | not measured | 18 ms | 3 ms |
| The same; peer hung | not measured | 4.0 s | 4.0 s |

The running peer's times are 21 runs each, one candidate after the other, on a host with load average 20.

Every scenario has a third-party repository with an outdated uncompressed `Packages`. That alone fails b9e6a2a.

The proxy failed these:

- apt does not connect to 127.0.0.1 on an IPv6-only host.
- Error messages name the gateway's address (two scenarios).
- apt has no fall-over behind a proxy, so the gateway must ask the mirror itself, without apt's own proxy.
- The detector sees only a URI, so it does not recognize the other entries of a mirror list.

It passed the https scenario only because it is not used there, and it cannot replace a compressed index with a patched one.
Its upgrade with a hung peer did not end within minutes. The probable cause is the prototype's: it printed nothing
instead of `DIRECT`, so apt ran it again for each file.

## Decisions within the wrapper

**A script in front of the binary.** apt fails every http source if its method is missing, so a script falls back to
apt's own. The script also prints the capabilities, because apt starts one method per host and waits for each in turn.
With five other hosts, an update is 3 to 26 ms faster than with stock apt (medians of six series).

**Uncompressed indexes.** Failing the request for `Packages.xz` prints a line and, with a mirror list, moves apt to the next mirror.
By apt's source, `Alt-Filename` alone is ignored when lists are kept compressed, as in container images, and apt 2.6 still
compares the compressed file's hashes. The method therefore repeats the expected hashes and names the uncompressed file,
which apt's next stage verifies against `Release`. For packages it sends no hash, and apt computes them.

**Slow is not hung.** A timeout for each file cannot tell a storm's first seconds from a hung peer. The method instead
waits as long as health checks pass. The peer decides whether it is cut off: no byte has arrived, and no server
has answered a request sent after apt's. Recent tracker traffic is no evidence, since the link may have failed since.
Every timeout ends in apt's own mirror, not in an error.

**Withdrawals and the hold are also in a file.** If only the gateway knew them, a timeout would change apt's result.

**https and `Dl-Limit` belong to a request.** In an earlier, discarded implementation, one client could switch the whole peer to https
until its restart. The rate limit is still one for the peer, so the highest limit of its current clients applies.

**Prefetch runs `apt-get --print-uris` on private lists.** A private `apt-get update` was not built: it would need the network for other
repositories, and would run their hooks. The earlier predictor stays for a peer whose clients are containers.

## What the tests had hidden

- In one of three measurements, a cut-off peer added 1.62 s to each upgrade instead of 0.8 s. A partly stored file
  explains that: its response had begun, so the gateway could only abort it, and the method repeated every request as after a restart.
  A test reproduced the aborted response. Such a response now waits for the first check of the sources,
  and three more measurements had at most 0.86 s.
- The test archive's files had their `Date` as modification time, and the origin published `InRelease` with its `Date`.
  Real archive tools write it seconds later. With a stopped peer, apt's `If-Modified-Since` was then too early, and the mirror
  would send the whole file. `InRelease` now keeps its file's time if a `Release` file beside it can record the `Date`.

## Kept from the old way

The gateway's `?pipelined` redirect ([apt-pipelining.md](apt-pipelining.md)) and its refusal of a whole suite
([frozen-swarm.md](frozen-swarm.md)) serve clients that use it as a plain mirror, such as containers configured by b9e6a2a.
