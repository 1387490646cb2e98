# The space estimate once missed another host's packages

- **Found by:** one of three full CI runs.
- **Symptom:** dpkg got `ENOSPC`, with 19 packages unpacked. 36 further runs under load passed, as did 36 of 0.3.0.
- **Cause:** Inferred. A method takes 5 ms without a request for the end of apt's list, and waits at most 2 s for its siblings. A starved process can exceed either.
- **Open:** Not tried. The end of a batch should follow from an empty input pipe, not from a time.
- **Test:** `mirror-list-upgrade-fits-on-disk.py --other-repository`, which now has an intermittent marker.
