# Two bursts of loss banned an honest uploader

- **Found by:** a model tester, after a run of 20,000 peers on a congested network had banned two.
- **Symptom:** A holder with a slow upload queue was banned for withholding, after losses of 9 and 5 s.
- **Cause:** The downloader counts the uploader's messages from the last piece. The uploader's timer of 15 s started only when the receipt or the answer arrived, which losses delay.
- **Fix:** The uploader also measures from its own sends, which precede the start of the downloader's count. It closes the session once it has sent messages for 20 s
  after its last piece, or after an offer that is unanswered or unserved. The downloader's rule and the figures of the threat model are unchanged.
- **Rejected:** A ban only on a repeat doubles the time that a withholder gets. So does ignoring the time in which TCP retransmits, because a withholder can cause that.
- **Cost:** A session whose piece or offer is in flight for 20 s, while other messages follow it, ends 10 s earlier. An uploader of 0.3.0 can still be banned in this way.
- **Test:** `TestUploaderClosesTheSessionInTimeAlthoughAnAnswerOrAReceiptIsLate`, `e2e/scenarios/network/lossy-path-bans-no-honest-peer.py`
