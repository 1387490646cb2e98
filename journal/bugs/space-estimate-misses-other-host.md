# The space estimate once missed another host's packages

- **Found by:** one of three full CI runs.
- **Symptom:** dpkg got `ENOSPC`, with 19 packages unpacked. 36 further runs under load passed, as did 36 of 0.3.0.
- **Cause:** Inferred. A method takes 5 ms without a request for the end of apt's list, and waits at most 2 s for its siblings. A starved process can exceed either.
  A sibling that starts 10 s late gives the same symptom, with the same 19 packages.
- **Fix:** A list ends only when the input pipe is empty and its messages are handled. A sibling that has not answered makes the space unknown, so the peer prefers the mirror.
- **Cost:** With less than 1,000 times the download free, such an installation does not use the swarm.
- **Test:** `mirror-list-upgrade-fits-on-disk.py --slow-method`. No test shows the rule about the pipe.
