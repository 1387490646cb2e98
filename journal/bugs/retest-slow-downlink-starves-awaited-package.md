# Later packages starved the awaited one on a slow downlink

- **Found by:** the model tester `retest`.
- **Symptom:** At 40 kbit/s, the first of 12 pipelined packages got 503 or 302 after 100 s, or the first three took over 140 s.
- **Cause:** A trace showed six to nine parallel requests, most for later packages. The first three fill the minimum window. After 10 s the mirror bypass removes them from it and sends three more to the origin. A small file reports all its pieces at once, so each completion inflates the measured window and adds three more. The awaited request then stalls from packet loss, and an unfinished file without a piece hash list starts again.
- **Fix (partial):** While the node is 5 s behind 32 KiB/s, a download gets no server request if its client reads another unfinished one earlier (`shouldYieldDownlink`). Indexes and files that other peers download too are exempt. A timely request ends the restriction.
- **Cost:** If every server is that slow per connection, a client's files arrive one at a time.
- **Failed attempts:** Yielding to open requests by `demandRank` passed 8 of 12 runs and failed a storm test of the simulator. Yielding only while a request is open passed 12 of 20, and a trace showed later files taking the pauses.
- **Remains open:** The script still fails often: it passed 12 of 20 runs, and no run got an error status. A build without the reset of `progressAt` in `StartDownload` passed 18 of 20; whether that difference is chance is unknown. Before the fix it passed 5 of 16, and 4d16dda passed 3 of 8. The first window goes to whichever packages start first, and those requests are not canceled. The remaining failures were not traced.
- **Test:** `e2e/scenarios/retest-slow-downlink-starves-awaited-package.py`, `TestLaterDownloadsYieldASlowDownlinkUntilARequestIsTimely`.
