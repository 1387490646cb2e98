# A small share of a busy mirror kept a late wait from that mirror

- **Found by:** a model, in the simulator.
- **Symptom:** Ten clients of 80 MB on slow uplinks shared one mirror. Their median wait was 16 s, but the last took up to 48 s beside the mirror, which was then idle.
- **Cause:** A client took its mean share of the mirror for its downlink's rate, and stretched its schedule to match. One slow second also paused the mirrors for four times the wait so far.
- **Fix:** The mean does not count while others share the mirrors. A slow period pauses nothing while the mirrors have sent more than the neighbors. [The figures](../speed-floor-misses.md) show each part's gain.
- **Cost:** 1 to 13% more server bytes in such storms. Of ten other simulated scenarios, only `fresh-installs` changed, by 2%.
- **Test:** `TestStormOfALargeFileOnSlowUplinksHasNoLongTail`
