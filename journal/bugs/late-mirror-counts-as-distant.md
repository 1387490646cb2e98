# An overloaded mirror counted as a distant one

- **Found by:** a model tester. It was a regression of [this fix](origin-replaces-healthy-mirror.md).
- **Symptom:** Beside an idle origin, 30 MB took 423 s from a mirror that started each response after 5 s.
- **Cause:** Any latency above 2.5 s counted as a round trip of 2.5 s. That added 10 s to each deadline, so no request was overdue, and it widened the window.
- **Fix:** Such a latency counts only if TCP's estimate for the connection shows a long path. Otherwise it ends the extension. The download takes 18 s, or 21 s in a tracker outage.
- **Not chosen:** Rejecting every latency above 2.5 s would let one delayed response move a download on a path of 2 s to the origin.
  Requiring TCP's confirmation for every latency would exclude a distant mirror behind a proxy that terminates TCP.
- **Cost:** A mirror that is overloaded but answers within 1 to 2.5 s still counts as distant, so each of its requests may take up to 10 s longer before the origin is asked.
  Behind such a proxy, a round trip above 2.5 s gets no extension.
- **Test:** `TestLateMirrorYieldsToTheOriginUnlessThePathIsLong`
