# One archive's hung origin hid the withdrawal of another

- **Found by:** a model-run [independent check](../independent-checks.md#several-archives-sites-and-partial-mirrors).
- **Symptom:** Under a low `ulimit`, with its peer dead, apt installed a withdrawn package although that archive's origin answered.
  A refusal without a reason also ended in `: ""`.
- **Cause:** One `apt-helper` fetched the lists of all archives. It has one queue for all ports of a host, so the hung origin used up the 4 s.
- **First fix:** One `apt-helper` for each archive. That left the same bug among one archive's servers: with its origin frozen,
  apt 2.6 and 3.0 installed a package whose withdrawal the mirror on the same host listed.
- **Fix:** One `apt-helper` for each URL. This code also runs under a low process limit, so one `timeout` covers all of them, and `xargs`
  starts them: it waits for a child when `fork` fails, where the shell would exit. Each URL takes two processes.
- **Third fix:** With a mirror list and 16 processes, two concurrent helpers left none for their methods, so both failed and apt fetched the package.
  A pass that fails without a timeout is now repeated for the missing lists, one at a time.
- **Fourth fix:** After each refusal apt tries the list's next mirror, whose method keeps four processes. Seven mirrors exhausted a limit of 32, and a failed
  `fork` read as "not withdrawn", even for a saved withdrawal. The saved list and the search now use only builtins, and a fetch that cannot fork fails the download.
  apt waits forever for a method that exits before its capabilities, so one that cannot fork now prints them first.
- **Cost:** With room for the method but none for the check, other packages fail too: below 12 processes, or 16 with a mirror list. The concurrent checks
  of several methods can also exhaust a higher limit. Six packages from seven mirrors failed in 7 of 8 runs with 48 processes, in 1 with 64 and in none with 100.
  With one helper for each archive and no such failure, all 24 runs had succeeded.
- **Tests:** `withdrawal/process-limit-hides-no-withdrawal.py`, `withdrawal/hung-archive-hides-no-withdrawal.py` and `withdrawal/hung-server-hides-no-withdrawal.py`.
