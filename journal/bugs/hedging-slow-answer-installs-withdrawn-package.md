# A slow answer lets apt install a withdrawn package

- **Found by:** the model tester `hedging`.
- **Status:** Open; a known issue.
- **Symptom:** A peer without a tracker has stored a package and missed its withdrawal. After a route change the only server answers in 3 s, and apt installs the package.
- **Cause:** The apt method's source timeout ends the wait for the state after 0.8 s. The query for missed withdrawals runs within that time.
- **Why it is open:** Until an answer arrives, a slow server cannot be told from none, and an isolated peer must send apt to its mirror after 0.8 s (A4). Two changes were considered, and neither was implemented. A wait of 5 s for stored files alone also delays the refusals behind them, because pipelined requests are answered in order (A10), and a slower server defeats it too. A refusal of the stored file sends apt to its mirror, which may still have the package, and fails offline installations. A longer wait only after an accepted connection was also rejected: a hung server or a proxy accepts connections too, so A4 would fail for those.
- **Test:** `e2e/scenarios/withdrawal/slow-answer-refuses-withdrawn-package.py`, an expected failure. Its mirror answers after 60 s, because the hook's waits sometimes outlast 3 s.
