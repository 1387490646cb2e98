# What a download owns, and which download goes first

## Problem

In release b9e6a2a, a canceled download or a failed write never reported the end of its server request. After 16 of them
a peer used no server until it restarted, and nothing was logged. Free requests went to a random download, so the file
that apt read next could wait for 100 s. Download slots were a queue in order of arrival.

## Decision

- `finishDownload` is the only release path, and `StopDownload` releases the requests. Reporting a result in the missing
  branch would have fixed one case and kept the obligation at every other.
- The client and its position travel in the context. A parameter would have crossed the gateway, the archive, the
  fetcher and each rebuild. Of several waiters, the one with the fewest earlier files sets the demand.
- 128 of the 1,024 slots are kept for indexes and each client's next eight files. Taking a slot from a running download
  would have discarded its pieces in flight.
- The download limit never delays the reading of a session, because the late pieces would count as withheld. The scheduler
  accepts only what the token bucket holds. 500 kB at 100 kB/s took 4.8 s.
- A range without the file's last byte does not wait for the commit. It reports nothing as complete.
- After the end of a client's input, the gateway answers for as long as it can write. apt's downloads end at once, because apt never half-closes.

The tests for canceled fetches, failed writes, a blocked rename, a second client, ranges and half-closed clients fail on b9e6a2a.
