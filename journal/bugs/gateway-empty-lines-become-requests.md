# The gateway took empty lines for a request

- **Found by:** `FuzzRequestStream`, which stalled for 10 s in four of four runs that minimized their inputs.
- **Symptom:** After a request and two empty lines, a half-closed connection stayed open for 10 s or more. A request after an empty line got 400. The fuzzer's saved inputs pass, because each lacks the last byte of the input that stalled.
- **Cause:** The read-ahead queued the empty lines as a request. Between requests net/http waits for 4 bytes, so it never answered one of 2 or 3 bytes.
- **Failed attempt:** Exhausted ports were suspected first. The stall recurred without `TIME_WAIT` sockets.
- **Fix:** Empty lines before a request are skipped, as RFC 9112 recommends. A malformed request is extended to at least 4 bytes. The fuzzer then passed for 2 minutes.
- **Test:** `TestEmptyLinesBetweenRequestsAreIgnored`, `TestShortestMalformedRequestIsRefused`.
