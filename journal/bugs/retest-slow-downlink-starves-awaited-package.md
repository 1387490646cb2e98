# Later packages starved the awaited one on a slow downlink

- **Found by:** the model tester `retest`.
- **Symptom:** At 40 kbit/s, the first of 12 pipelined packages got 503 or 302 after 100 s, or the first three took over 140 s.
- **Cause:** A trace showed six to nine parallel requests, most for later packages. The first three fill the minimum window. After 10 s the mirror bypass removes them from it and sends three more to the origin. A small file reports all its pieces at once, so each completion inflates the measured window and adds three more. The awaited request then stalls from packet loss, and an unfinished file without a piece hash list starts again.
- **Failed attempts:** Yielding to open requests by `demandRank` passed 8 of 12 runs and failed a storm test of the simulator. Yielding only while a request is open passed 12 of 20, and a trace showed later files taking the pauses. 9d31f0b gave a client's later files no request while the node was 5 s behind 32 KiB/s. It passed 12 of 20 runs, none with an error status, but was reverted: a low total rate does not show that the downlink is the limit, so it caused `history-hung-origin-fails-files-in-series` and `desktop-mirror-pause-serializes-upgrade` on links of any speed.
- **Partial fix:** The script had passed 5 of 16 runs. A log of the requests showed three causes, which were removed in turn:

  | Change | Runs that passed |
  |---|---|
  | The bypass starts with the small window if bytes are arriving, and a slow window uses a 4 s average | 2 of 4 |
  | The first window waits up to 0.7 s for the tracker's answer about an earlier file, and a failure does not reopen it | 4 of 6 |
  | Below 16 KiB/s, with bytes arriving and the origin asked too, a later file waits while an earlier one has a request | 7 of 8, in 51 to 104 s |

  The last differs from 9d31f0b in that arriving bytes and the origin's attempt are its evidence of a full downlink.
- **Failed attempts after 0.3.0:** 10 of 12 runs passed before them, with a median of 101 s. None gave a safe margin below 140 s, so 2ae14dee, which has the last, was reverted.

  | Change | 14 runs each, s |
  |---|---|
  | On a slow downlink, only the first missing file gets requests, one at a time and of 128 KiB | 59 to 139, median 77 |
  | The same, but one fast request ends that state, so that a distant mirror cannot sustain it | 67 to 140, median 109 |
  | + open requests of later files are interrupted, and their pieces from the origin's session declined | 50 to 125, median 88 |

  With the last, the files arrive in order, but a single request for 60 kB still takes about 25 s instead of 13. That cause was not traced.
- **Remains open:** Requests that are already open are not canceled, so their losses can still stall the awaited one.
- **Test:** `e2e/scenarios/transfer/slow-downlink-serves-awaited-package-first.py`, an expected failure.
