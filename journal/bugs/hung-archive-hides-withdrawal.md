# One archive's hung origin hid the withdrawal of another

- **Found by:** a model-run [independent check](../independent-checks.md#several-archives-sites-and-partial-mirrors).
- **Symptom:** Under a low `ulimit`, with its peer dead, apt installed a withdrawn package although that archive's origin answered.
  A refusal without a reason also ended in `: ""`.
- **Cause:** One `apt-helper` fetched the lists of all archives. It has one queue for all ports of a host, so the hung origin used up the 4 s.
- **Fix:** Each archive has its own `apt-helper`, and they run concurrently. The servers of one archive on one host still share a queue.
  One process for each URL would separate those too, but this code also runs under a low process limit.
- **Test:** `withdrawal/hung-archive-hides-no-withdrawal.py`.
