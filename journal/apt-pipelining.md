# Learning apt's download list early

## Problem

apt sends its first request alone, and pipelines the others only after that
response is complete. In a publish storm the first file may exist only at the
origin, so a peer would spend a whole distribution round on one file before it
could even announce the others.

## Experiment

apt 2.6.2 with the shipped settings downloaded 40 files of 100 kB on loopback. The
test server made each file available 1 s after it first saw its path.

| First response | Whole list known after | Upgrade |
|---|---|---|
| The file, when it is ready (4 runs) | 1.006 to 1.008 s | 2.12 to 2.15 s |
| Header at once, body later (1 run) | 1.007 s | 2.14 s |
| Everything but the last byte at once (1 run) | 1.007 s | 2.19 s |
| `100 Continue` at once (1 run) | 1.007 s | fails: "Bad header line" |
| **Empty `302` to the same path with a query (4 runs)** | **0.004 to 0.006 s** | **1.12 to 1.15 s** |

Only a complete response makes apt fill its pipeline, and a redirect is a
complete response that needs no data. With 300 files the list was known after
0.08 s. Redirecting two or three requests gained nothing more.

apt's JSON hooks and a method program of our own were not built. Hooks do not run
under python-apt, so they miss unattended-upgrades. A method is one more program
that must survive removal of the package.

## Decision

The gateway redirects the first request of a connection if it comes from apt and
names a `.deb`. Other clients and indexes get no redirect. The `Location` is
relative, so apt keeps the `swarm+http` scheme, the connection and the fail-over
to the mirror.

## A wrong guess

The first version did not start the redirected file's fetch, on the assumption
that apt would ask for it again within the same millisecond. The test with real
apt, which releases no file until all have been requested, hung. apt puts the
redirected file last and sends it only after the *next* response: at 1.01 s in the
experiment. The gateway now starts that fetch at the redirect, and keeps it until
the connection ends.

## Reading ahead

`net/http` runs pipelined requests one at a time and misses a disconnect behind
them. The gateway reads request headers from the socket itself, opens each file,
and passes the same bytes to `net/http` through a pipe. That keeps
`http.ServeContent` for `Range` and `If-Range`. Release files are opened in
response order: two concurrent opens across a generation switch could otherwise
show one connection a newer generation before an older one.

## An index on a slow link

A rebuilt index has no byte to send until its compressed copy has arrived. With 15,000 packages at
128 kbit/s and no mirror, `apt-get update` failed after 103 s, when the gateway's stall timeout gave a 503.

| Option | Verdict |
|---|---|
| Stream the decompressor's output | Not built: the bytes would be served before they are checked against the index's own hash. |
| Send the header early | Not built: it restarts apt's timeout only once, and rules out the 503. |
| **At each timeout, redirect to the same path if patch pieces have arrived** | The same update succeeded after 169 s (one run). |

`InRelease` gets no redirect. If the switch that it waits for takes over 100 s, apt still uses its mirror.

## Canceling a finished fetch

The end-to-end upgrade test failed in 3 of 24 runs: the second machine took over 10% of its bytes from
the mirror. The first guess, supplementary leases, was wrong; the trackers had granted none. The gateway
closes a file as soon as the store reports it complete, and that cancellation could reach the exchange before
the result of the commit. In one log, 3 of 40 stored packages were thus reported to the tracker as absent.
The exchange now announces a complete file however its download ends, and the test passed 32 of 32 runs.
